// The list of the pay runs whose ID contains a text.

import { iteratePages } from './api.js';
import { createAmounts, createBadge, createPayRunLink } from './components.js';
import { html } from './dom.js';
import { formatCount, formatNoun } from './format.js';
import { countPayouts, filterTotals } from './incident-model.js';
import { PagedTable } from './paged-table.js';

function createCells({ pay_run_id, employer, has_cancellation, missing_count, totals, owed }) {
  return [
    html(
      'td.code.wrapped',
      createPayRunLink(pay_run_id),
      ' ',
      has_cancellation && createBadge('cancelled'),
      missing_count > 0 && html('span.badge.danger', `${formatNoun(missing_count, 'row')} not submitted`),
      employer !== 'default' && html('div.muted', `employer ${employer}`),
    ),
    [filterTotals(totals, { state: 'paid' }), owed].map((selected) => [
      html('td.number', formatCount(countPayouts(selected))),
      html('td.number', createAmounts(selected)),
    ]),
  ];
}

export function createPayRunTable() {
  return new PagedTable({
    headings: ['Pay run', '>Paid', '>Paid amount', '>Owed', '>Owed amount'],
    createCells,
    summarize: (runs) => formatNoun(runs.length, 'pay run'),
  });
}

export function showPayRuns(table, search) {
  table.show({
    createPages: () => iteratePages('/v1/pay-runs', { search, allow_partial: true }),
    emptyText: search ? 'No ID of a pay run contains this text.' : 'There is no pay run yet.',
  });
}
