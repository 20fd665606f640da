// The payouts that only a returned witness or node had.

import { iteratePages, postLedgerActions } from './api.js';
import { createBadge, createPayRunLink, createUserText } from './components.js';
import { createCloseButton, createOperatorButton, openActionDialog, openDialog } from './dialog.js';
import { html } from './dom.js';
import { formatMoney, formatNoun, sumBy } from './format.js';
import { PagedTable } from './paged-table.js';

export const countMissingSalvage = (ledgers) => sumBy(ledgers, ({ salvage }) => salvage.missing_count);

async function* iterateSalvagedPayouts(ledgers) {
  for (const { id } of ledgers) yield* iteratePages(`/v1/gap-ledgers/${id}/salvaged-payouts`, {});
}

/** The counts in `ledgers` precede the read of the list, so a payout that was not listed refuses the dismissal. */
function openDismissalDialog(ledgers) {
  const missing = ledgers.filter(({ salvage }) => salvage.missing_count > 0);
  openActionDialog({
    title: `Dismiss ${formatNoun(countMissingSalvage(missing), 'salvaged payout')}`,
    description: html('p', 'This states that they are not to be paid. It ends their alarm and their export.'),
    submitLabel: 'Dismiss',
    submit: ({ reason }) =>
      postLedgerActions(missing, 'dismiss-salvage', ({ salvage }) => ({ reason, salvaged_count: salvage.salvaged_count })),
  });
}

export function openSalvageDialog(ledgers) {
  const table = new PagedTable({
    headings: ['Key', 'Account', '>Amount', 'Pay run', 'Status'],
    createCells: (payout) => [
      html('td.code.wrapped', createUserText(payout.idempotency_key)),
      html('td.code.wrapped', createUserText(payout.account_id)),
      html('td.number', formatMoney(payout.amount_minor, payout.currency)),
      html('td.wrapped', payout.pay_run_id && createPayRunLink(payout.pay_run_id)),
      html('td', createBadge(payout.status)),
    ],
    summarize: (payouts) => formatNoun(payouts.length, 'payout'),
  });
  table.show({
    createPages: () => iterateSalvagedPayouts(ledgers.filter(({ salvage }) => salvage.salvaged_count > 0)),
    emptyText: 'Nothing was salvaged.',
  });
  function startDismissal() {
    dialog.close();
    openDismissalDialog(ledgers);
  }
  const dialog = openDialog(
    'Salvaged payouts',
    html('p', html('code', 'payoutdb ledger salvage export'), ' writes the payable ones to a file that you can pay.'),
    table.element,
    html(
      'footer',
      countMissingSalvage(ledgers) > 0 && createOperatorButton('Dismiss them', startDismissal),
      createCloseButton('Close'),
    ),
  );
}
