// The polled state of the cluster, which every page renders.

import { getAllPages, getJson } from './api.js';
import { html, updateChildren } from './dom.js';
import { groupIncidents } from './incident-model.js';

const POLL_INTERVAL_MS = 1000;
/** An assessment takes up to about 3 s while a process is failing. */
const MAX_HEALTH_AGE_MS = 5000;
export const HISTORY_MS = 300_000;

export const store = {
  credential: null,
  /** The reply of `/v1/health`, and the wall-clock time of its arrival, which advances while a phone sleeps. */
  health: null,
  healthAtMs: Date.now(),
  shards: null,
  incidents: null,
  /** The shards whose ledgers `incidents` lacks. */
  unavailableLedgerShards: [],
  /** Samples of `{timeMs, shards: [{standbyLagMs, replicaLagMs}]}`, oldest first. */
  lagHistory: [],
  /** Samples of the router statistics with `timeMs`, oldest first. */
  statisticsHistory: [],
  /** The error of each poll whose last attempt failed. */
  errors: new Map(),
};

export const isOperator = () => store.credential.role === 'operator';
/** An approver may read pay runs, and nothing about the cluster. */
export const isApprover = () => store.credential.role === 'approver';
export const mayApprove = () => isOperator() || isApprover();

export const isOutOfDate = () =>
  !isApprover() && (store.errors.has(loadHealth) || Date.now() - store.healthAtMs > MAX_HEALTH_AGE_MS);

/** Returns the highest of `lagsMs`, or null if there is none or one is unknown. */
export const getWorstLagMs = (lagsMs) => (lagsMs.length === 0 || lagsMs.includes(null) ? null : Math.max(...lagsMs));

function getLagMs(shard, role) {
  return getWorstLagMs(shard.nodes.filter((node) => node.role === role).map((node) => node.staleness_ms));
}

function appendSample(history, sample) {
  history.push({ ...sample, timeMs: Date.now() });
  while (history[0].timeMs < Date.now() - HISTORY_MS) history.shift();
}

async function loadHealth() {
  store.health = await getJson('/v1/health');
  store.healthAtMs = Date.now();
  store.shards = store.health.shards;
  appendSample(store.lagHistory, {
    shards: store.shards.map((shard) => ({
      standbyLagMs: getLagMs(shard, 'standby'),
      replicaLagMs: getLagMs(shard, 'replica'),
    })),
  });
}

async function loadStatistics() {
  appendSample(store.statisticsHistory, await getJson('/v1/router-statistics'));
}

async function loadLedgers() {
  const list = await getAllPages('/v1/gap-ledgers', { allow_partial: true, limit: 100 });
  store.incidents = groupIncidents(list.data);
  store.unavailableLedgerShards = list.unavailable_shards;
}

/** Polls in independent loops, so that an unavailable shard's ledgers do not delay the shard table. */
export function startPolling(onChange) {
  store.healthAtMs = Date.now();
  // A router that hangs completes no poll.
  setInterval(() => isOutOfDate() && onChange(), POLL_INTERVAL_MS / 2);
  for (const load of [loadHealth, loadStatistics, loadLedgers]) {
    pollWhileShown(document.body, load, (_, error) => {
      if (error) store.errors.set(load, error);
      else store.errors.delete(load);
      onChange();
    });
  }
}

/** Calls `onResult(value, error)` after each `load()`, until `element` leaves the page. */
export async function pollWhileShown(element, load, onResult) {
  const [result] = await Promise.allSettled([load()]);
  if (!element.isConnected) return;
  setTimeout(() => pollWhileShown(element, load, onResult), POLL_INTERVAL_MS);
  onResult(result.value, result.reason);
}

/** Creates an element for a dialog, whose content `createContent()` renews while it is shown. */
export function createLiveElement(selector, createContent) {
  const element = html(selector, createContent());
  pollWhileShown(element, createContent, (content) => updateChildren(element, content));
  return element;
}
