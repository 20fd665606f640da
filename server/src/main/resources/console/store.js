// The polled state of the cluster, which every page renders.

import { getAllPages, getJson } from './api.js';
import { groupIncidents } from './incident-model.js';

const POLL_INTERVAL_MS = 1000;
export const HISTORY_MS = 300_000;

export const store = {
  credential: null,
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

/** Returns the highest staleness of the nodes with `role`, or null if none is known. */
export function getLagMs(shard, role) {
  const known = shard.nodes.filter((node) => node.role === role && node.staleness_ms !== null);
  return known.length > 0 ? Math.max(...known.map((node) => node.staleness_ms)) : null;
}

function appendSample(history, sample) {
  history.push({ ...sample, timeMs: Date.now() });
  while (history[0].timeMs < Date.now() - HISTORY_MS) history.shift();
}

async function loadShards() {
  store.shards = (await getAllPages('/v1/shards')).data;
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
  for (const load of [loadShards, loadStatistics, loadLedgers]) {
    const poll = async () => {
      try {
        await load();
        store.errors.delete(load);
      } catch (error) {
        store.errors.set(load, error);
      }
      setTimeout(poll, POLL_INTERVAL_MS);
      onChange();
    };
    poll();
  }
}
