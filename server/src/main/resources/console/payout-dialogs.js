// One payout's evidence.

import { createBadge, createFacts, createUserText } from './components.js';
import { createCloseButton, openDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount, formatDateTime, formatMoney } from './format.js';

const STATE_EXPLANATIONS = {
  pending: 'No send is known.',
  uncertain: 'It may have reached the bank. It is never sent again on a guess.',
  paid: 'The bank paid it.',
  declined: 'The bank declined it.',
  cancelled: 'An operator closed it as not paid.',
};
const STATUS_EXPLANATIONS = {
  recovered: 'The original request was found, and matches the witnessed hash.',
  reconstructed: "The request was rebuilt from the bank's receipt, and matches the witnessed hash.",
  unresolved: 'The witnesses hold its key, account and amount, but no source has the request.',
};

export function createStateBadges(payout) {
  return [createBadge(payout.state), payout.late_receipt && createBadge('late_receipt')];
}

export function listIdentityFacts(payout) {
  return [
    ['Key', createUserText(payout.idempotency_key)],
    ['Account', createUserText(payout.account_id)],
    ['Amount', formatMoney(payout.amount_minor, payout.currency)],
  ];
}

export function openEvidenceDialog(payout) {
  const { commit, destination, gap, resolution } = payout;
  const createUserLines = (...texts) => texts.map((text) => html('div', createUserText(text)));
  openDialog(
    'Evidence',
    createFacts([
      ...listIdentityFacts(payout),
      ['Bank state', [createBadge(payout.state), STATE_EXPLANATIONS[payout.state]]],
      ['Receipt', createUserText(payout.receipt_id ?? 'none')],
      ['Late receipt', payout.late_receipt && "A receipt contradicts the operator's resolution."],
      ['Gap status', gap ? [createBadge(gap.status), STATUS_EXPLANATIONS[gap.status]] : 'In no gap ledger'],
      ['Ledgers', gap?.ledger_ids.join(', ')],
      ['Found at', gap?.sources.join(', ') || null],
      ['Original commit', `shard ${commit.shard}, epoch ${commit.epoch}, position ${formatCount(commit.position)}`],
      [
        'Destination',
        destination
          ? createUserLines(destination.holder_name, `${destination.routing_number} ${destination.account_number}`)
          : 'unknown',
      ],
      ['Reference', payout.reference && createUserText(payout.reference)],
      [
        'Metadata',
        payout.metadata && createUserLines(...Object.entries(payout.metadata).map((entry) => entry.join(': '))),
      ],
      ['Replaces', payout.replaces && createUserText(payout.replaces)],
      ['Replaced by', payout.replaced_by && createUserText(payout.replaced_by)],
      ['Resolved by', resolution && createUserLines(resolution.actor, resolution.reason, resolution.bank_confirmation)],
      ['Created', formatDateTime(payout.created_at)],
      ['Updated', `${formatDateTime(payout.updated_at)}, version ${payout.version}`],
    ]),
    html('footer', createCloseButton('Close')),
  );
}
