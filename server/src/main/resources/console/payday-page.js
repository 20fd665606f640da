// The day's progress, the runs that await an approval or their time, and those of the last day that are not fully paid.

import { iteratePages } from './api.js';
import { createBadge, createCard, createPayRunLink } from './components.js';
import { html, updateChildren } from './dom.js';
import { formatCount, formatDateTime, formatNoun } from './format.js';
import { createHealthNotices } from './health-notices.js';
import { PagedTable } from './paged-table.js';
import { createPayRunTable } from './pay-run-list.js';
import { mountProgress } from './payday-progress.js';
import { createHoldAmounts, createReviewButton } from './review-dialog.js';
import { isApprover, store } from './store.js';

const DAY_MS = 86_400_000;
const PAGE_SIZE = 500;
const MAX_SEARCHED_COUNT = 10_000;
const SEARCH_LIMIT = `Only the first ${formatCount(MAX_SEARCHED_COUNT)} runs were searched.`;

function createHoldCells(hold, onApproved) {
  const { pay_run_id, employer, state, release_at, effective_date, row_count, submitted_by, approval } = hold;
  const isOverdue = release_at !== null && Date.parse(release_at) < Date.now();
  return [
    html('td.code.wrapped', createPayRunLink(pay_run_id), employer !== 'default' && html('div.muted', `employer ${employer}`)),
    html(
      'td',
      release_at ? formatDateTime(release_at) : 'At the approval',
      ' ',
      isOverdue && createBadge('overdue', 'critical'),
      effective_date && html('div.muted', `pay date ${effective_date}`),
    ),
    html('td.wrapped', submitted_by.join(', ')),
    html('td.number', formatCount(row_count)),
    html('td.number', createHoldAmounts(hold)),
    html(
      'td.number',
      state === 'awaiting_approval' && createReviewButton(hold, onApproved),
      approval && html('span.muted', `approved by ${approval.actor}`),
    ),
  ];
}

/** It ends with `warning` after `MAX_SEARCHED_COUNT` items, so that an open tab does not read every run of a payday. */
async function* filterPages(pages, isSelected, warning) {
  let searchedCount = 0;
  for await (const page of pages) {
    searchedCount += page.data.length;
    const isCut = searchedCount >= MAX_SEARCHED_COUNT && page.next_cursor !== null;
    yield { ...page, data: page.data.filter(isSelected), warning: isCut ? warning : null };
    if (isCut) return;
  }
}

function iterateUnpaidRuns() {
  const parameters = {
    pay_time_since: new Date(Date.now() - DAY_MS).toISOString(),
    pay_time_before: new Date().toISOString(),
    allow_partial: true,
    limit: PAGE_SIZE,
  };
  return filterPages(
    iteratePages('/v1/pay-runs', parameters),
    (run) => run.owed.length > 0 || (run.missing_count > 0 && !run.has_cancellation),
    `${SEARCH_LIMIT} The page Owed has the unpaid payouts of all.`,
  );
}

function mountHoldTable(container, state, title, emptyText) {
  const table = new PagedTable({
    headings: ['Pay run', 'Release time', 'Submitted by', '>Rows', '>Amount', ''],
    createCells: (hold) => createHoldCells(hold, () => table.refresh()),
    summarize: (holds) => formatNoun(holds.length, 'pay run'),
  });
  container.append(createCard(title, null, table.element));
  const parameters = { allow_partial: true, awaiting_approval: state === 'awaiting_approval' };
  table.show({
    createPages: () =>
      filterPages(iteratePages('/v1/held-pay-runs', parameters), (hold) => hold.state === state, SEARCH_LIMIT),
    emptyText,
  });
}

export function mountPaydayPage(container) {
  const notices = html('div');
  if (!isApprover()) {
    container.append(notices);
    mountProgress(container);
  }
  mountHoldTable(container, 'awaiting_approval', 'Awaiting approval', 'No run awaits an approval.');
  const unpaidTable = createPayRunTable();
  container.append(createCard('Not fully paid', 'Runs that were due in the last 24 hours', unpaidTable.element));
  unpaidTable.show({ createPages: iterateUnpaidRuns, emptyText: 'No such run owes a wage.' });
  mountHoldTable(container, 'scheduled', 'Scheduled', 'No run is scheduled.');
  return () => store.health && updateChildren(notices, createHealthNotices());
}
