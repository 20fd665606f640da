// The pages that are one list: incidents, uncertain, owed and rejected payouts, and search results.

import { iteratePages } from './api.js';
import { createAmounts, createBadge, createCard, createEmptyState, createTable } from './components.js';
import { html, updateChildren } from './dom.js';
import { createExportButtons } from './export.js';
import { createFilterForm, createFilterSelect, createSearchField } from './filter-form.js';
import { capitalize, formatCount, formatDateTime, formatLabel, formatShards, formatTotals, sumBy } from './format.js';
import { countPayouts, filterTotals, getIncidentLink, UNRESOLVED_FILTER } from './incident-model.js';
import { createPayoutTable, describeEmptySearch, searchPayouts } from './payout-table.js';
import { store } from './store.js';

export function mountIncidentListPage(container) {
  return () => {
    const rows = store.incidents?.map((incident) =>
      html(
        'tr',
        html('td', formatDateTime(incident.startTime)),
        html(
          'td.wrapped',
          html(
            'a',
            { href: getIncidentLink(incident) },
            `${capitalize(formatLabel(incident.cause))} of ${formatShards(incident.shards)}`,
          ),
        ),
        html('td', createBadge(incident.state), !incident.complete && createBadge('incomplete')),
        html('td.number', formatCount(countPayouts(incident.totals))),
        html('td.number', createAmounts(incident.totals)),
        html('td.number', formatCount(countPayouts(incident.totals, UNRESOLVED_FILTER))),
        html('td.number', formatCount(countPayouts(incident.totals, { state: 'uncertain' }))),
      ),
    );
    const headings = ['Began', 'Event', 'State', '>In the gap', '>Amount', '>Unresolved', '>Uncertain'];
    const content = rows ? createTable(headings, rows) : createEmptyState('Loading…');
    updateChildren(container, createCard('Incidents', 'Every promotion, newest first', content));
  };
}

const getOwedTotals = (state) => filterTotals(store.health?.owed.totals ?? [], { state });

/** Shows the payouts of all shards that match `filter`, which selects among the owed ones. */
function showOwedPayouts(table, filter, emptyText) {
  table.show({
    createPages: () => iteratePages('/v1/payouts', { ...filter, allow_partial: true }),
    emptyText,
    getSummary: () => !filter.overdue && store.health?.owed.count != null && formatTotals(getOwedTotals(filter.state)),
  });
}

const describeOwedExport = (filter, baseName) => ({
  path: '/v1/payout-export',
  filter,
  expectedCount: filter.overdue
    ? sumBy(store.shards ?? [], (shard) => shard.overdue_count)
    : countPayouts(getOwedTotals(filter.state)),
  baseName,
});

export function mountUncertainPage(container) {
  const table = createPayoutTable();
  const filter = { state: 'uncertain' };
  showOwedPayouts(table, filter, 'No payout is uncertain.');
  const subtitle = "A late receipt settles them. Otherwise resolve each with the bank's confirmation.";
  const exportButtons = createExportButtons(() => describeOwedExport(filter, 'uncertain'));
  container.append(createCard('Uncertain payouts', subtitle, html('div.toolbar', exportButtons), table.element));
}

export function mountOwedPage(container) {
  const table = createPayoutTable();
  let filter;
  const fields = [
    createFilterSelect('state', 'Bank state', ['pending', 'uncertain', 'submitted', 'overdue', 'declined', 'cancelled']),
    createExportButtons(() => describeOwedExport(filter, 'owed')),
  ];
  const form = createFilterForm(fields, ({ state }) => {
    filter = state === 'overdue' ? { overdue: true } : { state, owed: true };
    showOwedPayouts(table, filter, 'No such payout is owed.');
  });
  container.append(createCard('Owed payouts', 'A returned payout counts as declined.', form.element, table.element));
}

export function mountRejectedPage(container) {
  const table = createPayoutTable();
  table.show({
    createPages: () => iteratePages('/v1/payouts', { rejected: true, allow_partial: true }),
    emptyText: 'The bank has rejected no pending payout.',
  });
  const subtitle = 'The bank refused their requests. They stay pending, and are sent again until you stop them.';
  container.append(createCard('Rejected payouts', subtitle, table.element));
}

export function mountSearchPage(container) {
  const table = createPayoutTable();
  const form = createFilterForm(createSearchField('Key or account', 'Exact key or account'), ({ search }) =>
    table.show({
      createPages: () => searchPayouts(search),
      emptyText: search === '' ? 'Enter a key or an account.' : describeEmptySearch(search, 'payout'),
    }),
  );
  container.append(createCard('Find payouts', 'Keys and accounts are case-sensitive', form.element, table.element));
  form.element.querySelector('input').focus();
}
