// The runs that await an approval or their time, and those of the last day that are not fully paid.

import { iteratePages } from './api.js';
import { createBadge, createCard, createPayRunLink } from './components.js';
import { html } from './dom.js';
import { formatCount, formatDateTime, formatMoney, formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';
import { createPayRunTable } from './pay-run-list.js';

const DAY_MS = 86_400_000;
const PAGE_SIZE = 500;

function createHoldCells({ pay_run_id, employer, state, release_at, row_count, amounts, approval }) {
  const isOverdue = release_at !== null && Date.parse(release_at) < Date.now();
  return [
    html('td.code.wrapped', createPayRunLink(pay_run_id), employer !== 'default' && html('div.muted', `employer ${employer}`)),
    html(
      'td',
      createBadge(state, state === 'awaiting_approval' ? 'warning' : undefined),
      ' ',
      isOverdue && createBadge('overdue', 'critical'),
      approval && html('div.muted', `approved by ${approval.actor}`),
    ),
    html('td', release_at ? formatDateTime(release_at) : 'At the approval'),
    html('td.number', formatCount(row_count)),
    html('td.number', amounts.map(({ amount_minor, currency }) => html('div', formatMoney(amount_minor, currency)))),
  ];
}

async function* filterPages(pages, isSelected) {
  for await (const page of pages) yield { ...page, data: page.data.filter(isSelected) };
}

function iterateUnpaidRuns() {
  const parameters = {
    pay_time_since: new Date(Date.now() - DAY_MS).toISOString(),
    pay_time_before: new Date().toISOString(),
    allow_partial: true,
    limit: PAGE_SIZE,
  };
  return filterPages(iteratePages('/v1/pay-runs', parameters), (run) => run.owed.length > 0);
}

function createHoldTable() {
  return new PagedTable({
    headings: ['Pay run', 'State', 'Release time', '>Rows', '>Amount'],
    createCells: createHoldCells,
    summarize: (holds) => formatNoun(holds.length, 'pay run'),
  });
}

export function mountPaydayPage(container) {
  const [heldTable, unpaidTable] = [createHoldTable(), createPayRunTable()];
  container.append(
    createCard('Held runs', 'They await an approval or their release time', heldTable.element),
    createCard('Runs that owe wages', 'Those that were due in the last 24 hours', unpaidTable.element),
  );
  heldTable.show({
    createPages: () => iteratePages('/v1/held-pay-runs', { allow_partial: true }),
    emptyText: 'No run is held.',
  });
  unpaidTable.show({ createPages: iterateUnpaidRuns, emptyText: 'No such run owes a wage.' });
}
