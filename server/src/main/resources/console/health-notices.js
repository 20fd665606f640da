// Shows the router's assessment. The console judges nothing itself: it only adds a link or a button to each condition.

import { createResumeButton } from './cluster-actions.js';
import { createLink, createNotice, createUserText, getTone } from './components.js';
import { html } from './dom.js';
import { getIncidentLink, UNRESOLVED_FILTER, countPayouts } from './incident-model.js';
import { parseLocation } from './location.js';
import { countMissingSalvage } from './salvage-dialog.js';
import { isOutOfDate, store } from './store.js';

const MAX_LISTED_SUBJECT_COUNT = 12;

function createIncidentLink(predicate) {
  const incidents = store.incidents?.filter(predicate) ?? [];
  if (incidents.length > 1) return createLink('#/incidents', `${incidents.length} incidents`);
  return incidents.length === 1 && createLink(getIncidentLink(incidents[0]), 'Open incident');
}

const createOpenIncidentLink = () => createIncidentLink((incident) => incident.state !== 'signed_off');
const createSitesLink = () => createLink('#/cluster', 'Sites');
const createPaydayLink = () => parseLocation().path !== '' && createLink('#/', 'Review');

const ACTIONS_BY_CODE = {
  awaiting_sign_off: createOpenIncidentLink,
  restore_unfinished: createOpenIncidentLink,
  history_incomplete: createOpenIncidentLink,
  reconciling: createOpenIncidentLink,
  unresolved_payouts: () => createIncidentLink(({ totals }) => countPayouts(totals, UNRESOLVED_FILTER) > 0),
  uncertain_payouts: () => createLink('#/uncertain', 'Review'),
  settlement_overdue: () => createLink('#/owed?state=overdue', 'Review'),
  unpaid_payouts: () => createLink('#/owed', 'Review'),
  rejected_payouts: () => createLink('#/rejected', 'Review'),
  pay_runs_overdue: createPaydayLink,
  pay_runs_incomplete: createPaydayLink,
  releases_delayed: createPaydayLink,
  salvaged_payouts: () => createIncidentLink(({ ledgers }) => countMissingSalvage(ledgers) > 0),
  receipt_conflict: () => createLink('#/receipts', 'Review'),
  unexplained_receipts: () => createLink('#/receipts', 'Review'),
  receipts_missing: () => createLink('#/receipts', 'Review'),
  outbox_paused: () => createResumeButton('Resume', store.shards),
  site_declared_lost: createSitesLink,
  witness_filling: createSitesLink,
  witnesses_full: createSitesLink,
  witness_disks_full: createSitesLink,
  process_unreachable: () => createLink('#/cluster', 'Processes'),
};

function describeCondition({ code, severity, subjects, title, message, remedy }) {
  const omittedCount = title.startsWith('Shards ') ? 0 : subjects.length - MAX_LISTED_SUBJECT_COUNT;
  const subject =
    omittedCount > 0 ? `${subjects.slice(0, MAX_LISTED_SUBJECT_COUNT).join(', ')} and ${omittedCount} more` : title;
  return {
    tone: getTone(severity),
    title: [`${subject}: `, createUserText(message)],
    text: remedy,
    action: ACTIONS_BY_CODE[code]?.(),
  };
}

export function createHealthNotices() {
  const notices = store.health.conditions.map(describeCondition);
  if (store.health.status === 'ok' && !isOutOfDate()) {
    notices.unshift({ tone: 'good', title: 'Every shard is serving and paying' });
  }
  return html('ul.notices', notices.map(createNotice));
}
