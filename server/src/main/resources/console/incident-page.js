// One incident: what was lost, what reached the bank, what is uncertain, and what to do next.

import { iteratePages } from './api.js';
import {
  createAmounts,
  createBadge,
  createCard,
  createEmptyState,
  createFacts,
  createNotice,
  createPayRunLink,
  createTable,
  createTotalTile,
  createUserText,
} from './components.js';
import { createCloseButton, openDialog } from './dialog.js';
import { html, updateChildren } from './dom.js';
import { createExportButtons } from './export.js';
import { createFilterForm, createFilterSelect, createSearchField } from './filter-form.js';
import {
  capitalize,
  formatAmounts,
  formatCount,
  formatDateTime,
  formatDuration,
  formatLabel,
  formatNoun,
  formatShards,
  formatTimeOfDay,
  formatTotals,
} from './format.js';
import { countPayouts, filterTotals, getLedgerState, STATES, STATUSES } from './incident-model.js';
import { listSteps } from './incident-steps.js';
import { PagedTable } from './paged-table.js';
import { createPayoutTable, describeEmptySearch, searchPayouts } from './payout-table.js';
import { openSalvageDialog } from './salvage-dialog.js';
import { store } from './store.js';

const TIMELINE_STEPS = [
  ['last_heartbeat_at', 'Last heartbeat'],
  ['detected_at', 'Failure detected'],
  ['sealed_at', 'Witnesses sealed'],
  ['gap_copied_at', 'Gap copied'],
  ['promoted_at', 'Gateways fenced, promoted'],
  ['reconciled_at', 'Cross-checked'],
  ['signed_off_at', 'Signed off'],
];
const PENDING_STEP_FIELDS = ['promoted_at', 'reconciled_at', 'signed_off_at'];

function createHeading(incident) {
  const requester = incident.ledgers.find((ledger) => ledger.requested_by)?.requested_by;
  return html(
    'div.heading',
    html('h1', `${capitalize(formatLabel(incident.cause))} of ${formatShards(incident.shards)}`),
    createBadge(incident.state),
    !incident.complete && createBadge('incomplete'),
    html(
      'span.muted',
      formatDateTime(incident.startTime),
      requester && [` · ${requester.actor}: `, createUserText(requester.reason)],
    ),
    html('button.link', { onclick: () => openPayRunDialog(incident) }, 'Affected pay runs'),
    incident.ledgers.some(({ salvage }) => salvage.salvaged_count > 0) &&
      html('button.link', { onclick: () => openSalvageDialog(incident.ledgers) }, 'Salvaged payouts'),
  );
}

function createTiles({ totals, complete }) {
  const selectState = (state) => filterTotals(totals, { state });
  const [unresolved, sendable] = [true, false].map((isUnresolved) =>
    selectState('pending').filter((total) => (total.status === 'unresolved') === isUnresolved),
  );
  const submitted = selectState('submitted');
  const closed = [...selectState('declined'), ...selectState('cancelled')];
  return html(
    'div.tiles',
    createTotalTile(
      'In the gap',
      totals,
      'neutral',
      complete ? 'Never reached the new primary' : 'At least: the ledger is incomplete',
    ),
    createTotalTile('Paid', selectState('paid'), 'good', 'The bank confirmed them'),
    submitted.length > 0 && createTotalTile('Submitted', submitted, 'info', 'The bank has accepted them'),
    createTotalTile('To be sent', sendable, 'info', 'Unsent; paid once signed off'),
    createTotalTile('To be resubmitted', unresolved, 'warning', 'Unsent, and their request is lost'),
    createTotalTile('Uncertain', selectState('uncertain'), 'danger', 'May have reached the bank'),
    closed.length > 0 && createTotalTile('Declined or cancelled', closed, 'warning', 'Not paid under these keys'),
  );
}

/** Each step shows the time at which the last ledger completed it. */
function createTimeline({ ledgers, startTime }) {
  const rows = TIMELINE_STEPS.map(([field, label]) => {
    const timesMs = ledgers
      .map((ledger) => ledger[field] ?? ledger.timeline[field])
      .filter(Boolean)
      .map(Date.parse);
    if (PENDING_STEP_FIELDS.includes(field) && timesMs.length < ledgers.length) {
      return html(
        'li.waiting',
        html('span', label),
        html('span', `${timesMs.length} of ${formatNoun(ledgers.length, 'ledger')}`),
      );
    }
    const timeMs = Math.max(...timesMs);
    return (
      timesMs.length > 0 &&
      html(
        'li',
        html('span', label),
        html('span.muted', formatTimeOfDay(timeMs)),
        html('span.offset', `+${formatDuration(Math.max(0, timeMs - Date.parse(startTime)))}`),
      )
    );
  });
  return createCard('Timeline', ledgers.length > 1 ? 'UTC, the slowest shard' : 'UTC', html('ol.timeline', rows));
}

function createBreakdown({ totals }, showEntries) {
  const states = STATES.filter(
    (state) => !['declined', 'cancelled'].includes(state) || countPayouts(totals, { state }) > 0,
  );
  const createCell = (filter) => {
    const selected = filterTotals(totals, filter);
    if (selected.length === 0) return html('td.number.muted', '–');
    const button = html('button.link', { onclick: () => showEntries(filter) }, formatCount(countPayouts(selected)));
    return html('td.number', button, createAmounts(selected));
  };
  const rows = [...STATUSES, undefined].map((status) =>
    html(
      status ? 'tr' : 'tr.total',
      html('th', { scope: 'row' }, status ? createBadge(status) : 'All'),
      [...states, undefined].map((state) => createCell({ status, state })),
    ),
  );
  return createCard(
    'Gap status by bank state',
    null,
    createTable(['', ...[...states, 'all'].map((state) => `>${state}`)], rows, 'matrix'),
  );
}

function describeSignOff(ledger) {
  if (!ledger.signed_off) return ledger.sign_off_blockers.join(' ');
  return ledger.signed_off_by
    ? [`${ledger.signed_off_by.actor}: `, createUserText(ledger.signed_off_by.reason)]
    : 'automatically';
}

function openLedgerDialog(ledger) {
  const describeTotal = (total) =>
    html('div', `${formatCount(total.count)} ${total.status} and ${total.state}: ${formatAmounts([total])}`);
  const describeTotals = (totals) => (totals.length > 0 ? totals.map(describeTotal) : 'no payouts');
  const describeContradiction = ({ idempotency_key, source, explanation }) =>
    html('div', createUserText(idempotency_key), ` (${source}): `, createUserText(explanation));
  const describeWaiver = ({ name, explanation }) => html('div', createUserText(name), ': ', createUserText(explanation));
  const { salvaged_count, missing_count, sources, dismissed_by } = ledger.salvage;
  openDialog(
    `Ledger ${ledger.id}`,
    createFacts([
      ['Epoch', `${ledger.old_epoch} → ${ledger.new_epoch}`],
      ['Assumption', ledger.assumption],
      ['Unknown range', ledger.unknown_range && `after position ${formatCount(ledger.unknown_range.after_position)}`],
      ['Sources checked', ledger.sources.checked.join(', ') || 'none'],
      ['Unreachable', ledger.sources.unreachable.join(', ') || 'none'],
      ['Waived', ledger.sources.waived.length > 0 && ledger.sources.waived.map(describeWaiver)],
      [
        'Salvaged',
        sources.length > 0 &&
          `${formatNoun(salvaged_count, 'payout')} from ${sources.join(', ')}. Still missing: ${formatCount(missing_count)}.`,
      ],
      ['Salvage dismissed by', dismissed_by && [`${dismissed_by.actor}: `, createUserText(dismissed_by.reason)]],
      ['Contradictions', ledger.contradictions.length > 0 ? ledger.contradictions.map(describeContradiction) : 'none'],
      ['Totals now', describeTotals(ledger.totals)],
      ['At sign-off', ledger.signed_off_totals && describeTotals(ledger.signed_off_totals)],
    ]),
    html('footer', createCloseButton('Close')),
  );
}

function createLedgerCard({ ledgers }) {
  const rows = ledgers.map((ledger) =>
    html(
      'tr',
      html('th.code', { scope: 'row' }, ledger.id),
      html('td.code', `${ledger.old_primary ?? '–'} → ${ledger.new_primary}`),
      html('td.number', `(${formatCount(ledger.replay_position)}, ${formatCount(ledger.end_position)}]`),
      html('td.number', formatCount(countPayouts(ledger.totals))),
      html('td', `${ledger.sources.checked.length} checked, ${ledger.sources.unreachable.length} unreachable`),
      html(
        'td',
        ledger.comparison
          ? `${formatNoun(ledger.comparison.mismatch_count, 'mismatch', 'mismatches')} in ${formatCount(ledger.comparison.receipt_count)}`
          : html('span.muted', 'not yet'),
      ),
      html('td.wrapped', createBadge(getLedgerState(ledger)), html('span.muted', describeSignOff(ledger))),
      html('td.number', html('button.link', { onclick: () => openLedgerDialog(ledger) }, 'Details')),
    ),
  );
  const headings = ['Ledger', 'Primary', '>Log positions', '>Payouts', 'Sources', 'Bank log', 'Sign-off', ''];
  return createCard('Ledgers', null, createTable(headings, rows));
}

/** The primaries scan the ledgers for this list, so it is read only on request. */
function openPayRunDialog(incident) {
  const table = new PagedTable({
    headings: ['Pay run', '>Payouts in the gap'],
    createCells: ({ pay_run_id, payout_count }) => [
      html('td.wrapped', createPayRunLink(pay_run_id)),
      html('td.number', formatCount(payout_count)),
    ],
    summarize: (runs) => formatNoun(runs.length, 'pay run'),
  });
  table.show({
    createPages: () => iteratePages(`/v1/incidents/${incident.id}/pay-runs`, {}),
    emptyText: 'No payout of the gap names a pay run.',
  });
  openDialog('Pay runs in this gap', table.element, html('footer', createCloseButton('Close')));
}

/** The totals say which ledgers match, so that no node scans a ledger for nothing. */
async function* iterateEntries(incident, filter) {
  for (const ledger of incident.ledgers.filter(({ totals }) => countPayouts(totals, filter) > 0)) {
    yield* iteratePages(`/v1/gap-ledgers/${ledger.id}/entries`, filter);
  }
}

/** Yields the results of a search that are entries of `incident` and match `filter`. */
async function* searchEntries(incident, text, filter) {
  const isSelected = ({ gap, state }) =>
    incident.ledgers.some(({ id }) => gap?.ledger_ids.includes(id)) &&
    filterTotals([{ status: gap.status, state }], filter).length > 0;
  for await (const page of searchPayouts(text)) yield { data: page.data.filter(isSelected) };
}

function createEntriesCard(getIncident) {
  const table = createPayoutTable();
  let selection;
  function showSelection(values) {
    selection = values;
    const { search, ...filter } = values;
    table.show({
      createPages: () =>
        search ? searchEntries(getIncident(), search, filter) : iterateEntries(getIncident(), filter),
      emptyText: search ? describeEmptySearch(search, 'entry that matches the filters') : 'No entries match.',
      getSummary: () => !search && formatTotals(filterTotals(getIncident().totals, filter)),
    });
  }
  function describeExport() {
    const [incident, { search, ...filter }] = [getIncident(), selection];
    return {
      path: `/v1/incidents/${incident.id}/export`,
      filter: { ...filter, key_or_account: search },
      expectedCount: countPayouts(incident.totals, filter),
      baseName: [incident.id, filter.status, filter.state, search && 'search'].filter(Boolean).join('-'),
    };
  }
  const fields = [
    createFilterSelect('status', 'Gap status', STATUSES),
    createFilterSelect('state', 'Bank state', STATES),
    createSearchField('Key or account', 'Exact key or account'),
    createExportButtons(describeExport),
  ];
  const form = createFilterForm(fields, showSelection);
  const element = createCard('Entries', 'In log order', form.element, table.element);
  function showEntries(filter) {
    form.setValues(filter);
    element.scrollIntoView({ behavior: 'smooth' });
  }
  return { element, showEntries };
}

/** Shows the incident that has the ID `id`, or a ledger with that ID. */
export function mountIncidentPage(container, id) {
  // An incident is named after one of its ledgers.
  const ledgerId = id.replace(/^incident-/, '');
  const summary = html('div.stack');
  container.append(summary);
  let incident = null;
  let entries = null;
  return () => {
    // While the ledger's shard is unavailable, the page keeps the last known state under a banner.
    incident = store.incidents?.find(({ ledgers }) => ledgers.some((ledger) => ledger.id === ledgerId)) ?? incident;
    if (!incident) {
      return updateChildren(
        summary,
        createEmptyState(store.incidents ? 'No available shard has this ledger.' : 'Loading…'),
      );
    }
    if (!entries) {
      entries = createEntriesCard(() => incident);
      container.append(entries.element);
    }
    updateChildren(
      summary,
      createHeading(incident),
      createTiles(incident),
      createCard(
        'What to do next',
        null,
        html('ol.notices.steps', listSteps(incident, entries.showEntries).map(createNotice)),
      ),
      html('div.columns', createBreakdown(incident, entries.showEntries), createTimeline(incident)),
      createLedgerCard(incident),
    );
  };
}
