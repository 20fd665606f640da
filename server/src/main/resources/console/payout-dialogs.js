// One payout's evidence.

import { getJson } from './api.js';
import { createBadge, createFacts, createPayRunLink, createUserText } from './components.js';
import { createCloseButton, openDialog } from './dialog.js';
import { html } from './dom.js';
import { capitalize, formatCount, formatDateTime, formatLabel, formatMoney, formatNoun } from './format.js';

const STATE_EXPLANATIONS = {
  pending: 'It has no receipt yet. The bank may already have the request.',
  uncertain: 'It may have reached the bank. It is never sent again on a guess.',
  submitted: 'The bank has accepted it, and has reported no result yet.',
  paid: 'The bank paid it.',
  declined: 'The bank declined it.',
  returned: 'The bank paid it, and the money came back.',
  cancelled: 'It was closed as not paid.',
};
const WAGE_EXPLANATIONS = {
  pending: 'It is owed.',
  uncertain: 'It is owed, unless the bank has paid it.',
  submitted: 'It is owed until the bank settles it.',
  paid: 'It is paid.',
  paid_earlier: 'A payout that this one replaces has paid it.',
  replaced: "The replacement has the wage's status.",
  failed: 'It is owed, and needs a replacement.',
  disputed: 'The payout failed, but the bank may have paid the wage.',
  cancelled: 'It was withdrawn, and is not paid.',
  cancelled_disputed: 'It was withdrawn, but the bank may have paid it.',
  written_off: 'It is no longer owed.',
};
const STATUS_EXPLANATIONS = {
  recovered: 'The original request was found, and matches the witnessed hash.',
  reconstructed: "The request was rebuilt from the bank's receipt, and matches the witnessed hash.",
  unresolved: 'The witnesses hold its key, account and amount, but no source has the request.',
};

export const getBankState = (payout) => (payout.return ? 'returned' : payout.state);
export const isRejected = ({ state, rejection }) => state === 'pending' && rejection !== undefined;
const createUserLines = (...texts) => texts.map((text) => html('div', createUserText(text)));
const describeNotice = ({ code, corrected_data }) => [code, corrected_data].filter(Boolean).join(': ');
const describeAttribution = (attribution) => attribution && createUserLines(attribution.actor, attribution.reason);

export function createStateBadges(payout) {
  return [
    createBadge(getBankState(payout)),
    payout.conflict && createBadge('conflict'),
    payout.overdue && createBadge('overdue'),
    isRejected(payout) && createBadge('rejected'),
    ['written_off', 'paid_earlier', 'disputed', 'cancelled_disputed'].includes(payout.wage_status) &&
      createBadge(payout.wage_status),
    createUserText(payout.return?.code ?? payout.decline_code ?? ''),
  ];
}

export function describeConflicts({ late_receipt, conflicting_receipts = [] }) {
  const lines = conflicting_receipts.map(({ receipt_id, explanation, amount_minor, currency, reversed }) =>
    [
      `${receipt_id}:`,
      explanation,
      currency && `It names ${formatMoney(amount_minor, currency)}.`,
      reversed && 'The bank reversed it.',
    ]
      .filter(Boolean)
      .join(' '),
  );
  if (late_receipt) lines.push("The receipt contradicts the operator's resolution.");
  return lines.length > 0 && createUserLines(...lines);
}

function describeRejection({ error, count, alone, first_rejected_at, next_attempt_at }) {
  return [
    createUserLines(error),
    html(
      'div',
      `${formatNoun(count, 'request')} since ${formatDateTime(first_rejected_at)}, the last ${alone ? 'alone' : 'with other payouts'}.`,
      next_attempt_at && ` The next attempt is at ${formatDateTime(next_attempt_at)}.`,
    ),
  ];
}

export function listIdentityFacts(payout) {
  return [
    ['Key', createUserText(payout.idempotency_key)],
    ['Account', createUserText(payout.account_id)],
    ['Amount', formatMoney(payout.amount_minor, payout.currency)],
  ];
}

function createEventItem({ event, time, actor, reason, detail }) {
  const notes = [reason, detail].filter(Boolean).map((text) => html('div.muted', createUserText(text)));
  return html(
    'li',
    html('div', capitalize(formatLabel(event)), actor && [' by ', createUserText(actor)], notes),
    html('span.muted', time ? formatDateTime(time) : 'time not stored'),
  );
}

function createHistory({ idempotency_key }) {
  const list = html('ul.timeline', { 'aria-label': 'History' });
  // A browser removes "." and ".." from a path.
  if (!/^\.\.?$/.test(idempotency_key)) {
    getJson(`/v1/payouts/${encodeURIComponent(idempotency_key)}/history`).then(
      ({ events }) => list.append(...events.map(createEventItem)),
      (error) => list.replaceWith(html('p.error', `The history is unavailable. ${error.message}`)),
    );
  }
  return [html('strong', 'History'), list];
}

export function openEvidenceDialog(payout) {
  const { commit, destination, gap, resolution } = payout;
  openDialog(
    'Evidence',
    createFacts([
      ...listIdentityFacts(payout),
      ['Bank state', [createStateBadges(payout), html('div', STATE_EXPLANATIONS[getBankState(payout)])]],
      ['Wage', WAGE_EXPLANATIONS[payout.wage_status]],
      ['No reissue', payout.reissue_refusal && createUserText(payout.reissue_refusal)],
      ['Rejected', payout.rejection && describeRejection(payout.rejection)],
      ['Receipt', createUserText(payout.receipt_id ?? 'none')],
      ['Trace number', payout.trace_number && createUserText(payout.trace_number)],
      ['Settlement date', payout.settlement_date && createUserText(payout.settlement_date)],
      ['Notification of change', payout.change_notices && createUserLines(...payout.change_notices.map(describeNotice))],
      ['Conflict', describeConflicts(payout)],
      ['Conflict settled by', describeAttribution(payout.conflict_settlement)],
      ['Pay run', payout.pay_run_id && createPayRunLink(payout.pay_run_id)],
      ['Cancellation group', payout.cancellation_group && formatLabel(payout.cancellation_group)],
      ['Submitted by', payout.submitted_by],
      ['Gap status', gap ? [createBadge(gap.status), STATUS_EXPLANATIONS[gap.status]] : 'In no gap ledger'],
      ['Ledgers', gap?.ledger_ids.join(', ')],
      ['Found at', gap?.sources.join(', ') || null],
      ['Original commit', `shard ${commit.shard}, epoch ${commit.epoch}, position ${formatCount(commit.position)}`],
      [
        'Destination',
        destination
          ? createUserLines(
              destination.holder_name,
              `${destination.routing_number ?? ''} ${destination.account_number} ${destination.account_type ?? ''}`.trimEnd(),
            )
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
      ['Cancelled by', describeAttribution(payout.cancellation)],
      ['Written off by', describeAttribution(payout.write_off)],
      ['Created', formatDateTime(payout.created_at)],
      ['Updated', `${formatDateTime(payout.updated_at)}, version ${payout.version}`],
    ]),
    createHistory(payout),
    html('footer', createCloseButton('Close')),
  );
}
