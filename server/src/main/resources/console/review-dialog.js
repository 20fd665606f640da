// The review of a held run's rows, and their approval.

import { iteratePages, postJson } from './api.js';
import { createFacts, createUserText } from './components.js';
import { openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount, formatDateTime, formatMoney, formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';
import { getPayRunPath } from './pay-run-cancellation.js';
import { mayApprove } from './store.js';

const ROWS_CHANGED = 'The held rows have changed. Close this dialog, and review the run again.';

export const createHoldAmounts = ({ amounts }) =>
  amounts.map(({ amount_minor, currency }) => html('div', formatMoney(amount_minor, currency)));

function createCells({ idempotency_key, account_id, amount_minor, currency, account_number, replaces }) {
  return [
    html('td.code.wrapped', createUserText(idempotency_key), replaces && html('div.muted', 'replaces ', createUserText(replaces))),
    html('td.code.wrapped', createUserText(account_id)),
    html('td.code', createUserText(account_number)),
    html('td.number', formatMoney(amount_minor, currency)),
  ];
}

/** The dialog shows only rows of the digest that it approves. */
async function* iterateRows({ pay_run_id, digest }) {
  for await (const page of iteratePages(`${getPayRunPath(pay_run_id)}/held-rows`, {})) {
    if (page.digest !== digest) throw new Error(ROWS_CHANGED);
    yield page;
  }
}

function openReviewDialog(hold, onApproved) {
  const table = new PagedTable({
    headings: ['Key', 'Account', 'Bank account', '>Amount'],
    createCells,
    summarize: (rows) => formatNoun(rows.length, 'row'),
  });
  openActionDialog({
    title: 'Review and approve',
    description: [
      createFacts([
        ['Pay run', createUserText(hold.pay_run_id)],
        ['Employer', hold.employer],
        ['Total', createHoldAmounts(hold)],
        ['Rows', formatCount(hold.row_count)],
        ['Submitted by', hold.submitted_by.join(', ')],
        ['Pay date', hold.effective_date],
        ['Release', hold.release_at && Date.parse(hold.release_at) > Date.now() ? formatDateTime(hold.release_at) : 'At once, when you approve'],
      ]),
      table.element,
    ],
    submitLabel: 'Approve',
    async submit({ reason }) {
      await postJson(`${getPayRunPath(hold.pay_run_id)}/approve`, { digest: hold.digest, reason });
      onApproved?.();
    },
  });
  table.show({
    createPages: () => iterateRows(hold),
    emptyText: 'No row is held.',
    getSummary: () => formatNoun(hold.row_count, 'row'),
  });
}

export function createReviewButton(hold, onApproved) {
  const title = !mayApprove() && 'Needs an approver or operator credential';
  const onclick = () => openReviewDialog(hold, onApproved);
  return html('button.action', { type: 'button', disabled: !mayApprove(), title, onclick }, 'Review');
}
