// Derives incidents from gap ledgers.

import { sumBy } from './format.js';

export const STATUSES = ['recovered', 'reconstructed', 'unresolved'];
export const STATES = ['paid', 'declined', 'submitted', 'pending', 'uncertain', 'cancelled'];
export const UNRESOLVED_FILTER = { status: 'unresolved', state: 'pending' };

/** Returns the totals that match `filter`, whose `status` and `state` are optional. */
export function filterTotals(totals, { status, state }) {
  return totals.filter((total) => (!status || total.status === status) && (!state || total.state === state));
}

export const countPayouts = (totals, filter = {}) => sumBy(filterTotals(totals, filter), (total) => total.count);

export const countOpenContradictions = (ledger) => ledger.contradiction_count - ledger.settled_contradiction_count;

/** Returns whether the sign-off waits for an operator's statement about the keys of invalid receipts. */
export const needsKeys = (ledger) => ledger.sign_off_blocker_codes.includes('receipt_keys_unknown');

export const getWithheldAccounts = (ledger) => ledger.forced?.withheld_accounts ?? [];

export function getLedgerState(ledger) {
  if (ledger.signed_off) return 'signed_off';
  if (ledger.reconciled_at === null) return 'reconciling';
  return ledger.sign_off_blockers.length > 0 ? 'blocked' : 'awaiting_sign_off';
}

export function getStartTime(ledger) {
  const { last_heartbeat_at, detected_at, epoch_taken_at, sealed_at } = ledger.timeline;
  return last_heartbeat_at ?? detected_at ?? epoch_taken_at ?? sealed_at ?? ledger.promoted_at;
}

function createIncident(id, ledgers) {
  const states = ledgers.map(getLedgerState);
  return {
    id,
    ledgers,
    shards: ledgers.map((ledger) => ledger.shard),
    cause: ledgers[0].cause,
    complete: ledgers.every((ledger) => ledger.complete),
    startTime: ledgers.map(getStartTime).filter(Boolean).sort()[0] ?? new Date().toISOString(),
    state: ['blocked', 'awaiting_sign_off', 'reconciling', 'signed_off'].find((state) => states.includes(state)),
    totals: ledgers.flatMap((ledger) => ledger.totals),
  };
}

/** Returns the incidents, newest first. Where a clock contradicts a shard's epochs, the epochs decide. */
export function groupIncidents(ledgers) {
  const earliestMsByShard = new Map();
  const newestFirst = ledgers
    .toSorted((first, second) => second.new_epoch - first.new_epoch)
    .map((ledger) => {
      const timeMs = Math.min(Date.parse(getStartTime(ledger)) || Date.now(), earliestMsByShard.get(ledger.shard) ?? Infinity);
      earliestMsByShard.set(ledger.shard, timeMs);
      return { id: ledger.incident_id, timeMs };
    })
    .sort((first, second) => second.timeMs - first.timeMs);
  const members = Map.groupBy(ledgers, (ledger) => ledger.incident_id);
  return [...new Set(newestFirst.map(({ id }) => id))].map((id) => createIncident(id, members.get(id)));
}

/** Links by a ledger, because an incident's ID changes if an earlier ledger of the event appears later. */
export const getIncidentLink = (incident) => `#/incidents/${incident.ledgers[0].id}`;
