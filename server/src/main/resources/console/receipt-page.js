// The bank's receipts that need an operator: those that contradict a payout, and those that no payout explains.

import { iteratePages, postJson } from './api.js';
import { createBadge, createCard, createUserText } from './components.js';
import { createOperatorButton, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { formatDateTime, formatMoney, formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';
import { createPayoutTable } from './payout-table.js';

function openAcceptDialog({ shard, sequence }, onChange) {
  openActionDialog({
    title: 'Accept receipts',
    description: html(
      'p',
      `This ends the alarm for this receipt, and for those of shard ${shard} above it. Their keys are still never sent.`,
    ),
    submitLabel: 'Accept',
    submit: ({ reason }) =>
      postJson(`/v1/shards/${shard}/receipts/accept`, { reason, through_sequence: sequence }).then(onChange),
  });
}

function createUnexplainedTable() {
  const table = new PagedTable({
    headings: ['Key', 'Account', '>Amount', 'Receipt', 'Finding', '>Shard', 'Found', ''],
    createCells: (receipt) => [
      html('td.code.wrapped', createUserText(receipt.idempotency_key ?? 'unknown')),
      html('td.code.wrapped', createUserText(receipt.account_id ?? 'unknown')),
      html('td.number', receipt.currency ? formatMoney(receipt.amount_minor, receipt.currency) : 'unknown'),
      html('td.code.wrapped', createUserText(receipt.receipt_id ?? 'unknown')),
      html(
        'td.wrapped',
        createBadge(receipt.kind, 'critical'),
        createUserText(receipt.invalid_reason ?? receipt.result),
      ),
      html('td.number', receipt.shard),
      html('td', formatDateTime(receipt.found_at)),
      html(
        'td.number',
        createOperatorButton('Accept', () => openAcceptDialog(receipt, () => table.refresh())),
      ),
    ],
    summarize: (receipts) => formatNoun(receipts.length, 'receipt'),
  });
  return table;
}

export function mountReceiptPage(container) {
  const [conflicts, unexplained] = [createPayoutTable(), createUnexplainedTable()];
  conflicts.show({
    createPages: () => iteratePages('/v1/payouts', { conflict: true, allow_partial: true }),
    emptyText: 'No receipt contradicts a payout.',
  });
  unexplained.show({
    createPages: () => iteratePages('/v1/unexplained-receipts', { allow_partial: true }),
    emptyText: 'No unexplained receipt awaits a review.',
  });
  container.append(
    createCard('Payouts with a conflicting receipt', 'The worker may be paid twice or wrongly.', conflicts.element),
    createCard(
      'Unexplained receipts',
      'The bank has them, and no batch of this cluster sent them.',
      unexplained.element,
    ),
  );
}
