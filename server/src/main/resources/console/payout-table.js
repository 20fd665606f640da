// The table of payouts, and the search that several pages offer.

import { ApiError, iteratePages, postJson } from './api.js';
import { createBadge, createUserText } from './components.js';
import { html } from './dom.js';
import { formatMoney, formatWageTotals } from './format.js';
import { PagedTable } from './paged-table.js';
import { listPayoutActions } from './payout-actions.js';
import { createStateBadges, isRejected, openEvidenceDialog } from './payout-dialogs.js';
import { isOperator } from './store.js';

const HEADINGS = ['Key', 'Account', '>Amount', 'Gap status', 'Bank state', 'Receipt', ''];

/** A text that is not a valid key or account is the key or the account of no payout. */
function ignoreAbsence(error) {
  if (!['not_found', 'invalid_request'].includes(error.code)) throw error;
}

async function lookUpPayout(key) {
  const [result] = (await postJson('/v1/payout-lookups', { idempotency_keys: [key] }, { isAction: false })).results;
  if (result.error) throw new ApiError(result.error);
  return result.payout;
}

/** Yields the payout whose key is `text`, and then those of the account `text`. Spaces around it are optional. */
export async function* searchPayouts(text) {
  const names = [...new Set([text, text.trim()])].filter(Boolean);
  const byKey = await Promise.all(names.map((name) => lookUpPayout(name).catch(ignoreAbsence)));
  yield { data: byKey.filter(Boolean) };
  // A browser removes "." and ".." from a path, also when they are percent-encoded, and would request another list.
  for (const name of names.filter((name) => !/^\.\.?$/.test(name))) {
    try {
      for await (const page of iteratePages(`/v1/accounts/${encodeURIComponent(name)}/payouts`, {})) {
        yield { data: page.data.filter((payout) => !names.includes(payout.idempotency_key)) };
      }
    } catch (error) {
      ignoreAbsence(error);
    }
  }
}

export function describeEmptySearch(text, subject) {
  return /^\.\.?$/.test(text.trim())
    ? `No ${subject} has this key. A browser cannot search for such an account.`
    : `No ${subject} has this key or account.`;
}

function createCells(payout, onChange) {
  const createLinkButton = (label, onclick) => html('button.link', { onclick }, label);
  return [
    html(
      'td.code.wrapped',
      createUserText(payout.idempotency_key),
      payout.replaced_by && html('div.muted', 'replaced by ', createUserText(payout.replaced_by)),
    ),
    html(
      'td.code.wrapped',
      createUserText(payout.account_id),
      payout.employer && html('div.muted', `employer ${payout.employer}`),
    ),
    html('td.number', formatMoney(payout.amount_minor, payout.currency)),
    html('td', payout.gap ? createBadge(payout.gap.status) : html('span.muted', 'not in a gap')),
    html('td', createStateBadges(payout), isRejected(payout) && html('div.muted.wrapped', createUserText(payout.rejection.error))),
    html('td.code.muted.wrapped', createUserText(payout.receipt_id ?? '–')),
    html(
      'td.number',
      isOperator() && listPayoutActions(payout).map(({ label, open }) => createLinkButton(label, () => open(payout, onChange))),
      createLinkButton('Evidence', () => openEvidenceDialog(payout)),
    ),
  ];
}

const toTotal = ({ currency, amount_minor }) => ({ count: 1, currency, amount: `${amount_minor}` });
const isSuperseded = ({ wage_status }) => ['replaced', 'paid_earlier'].includes(wage_status);

export function createPayoutTable() {
  const table = new PagedTable({
    headings: HEADINGS,
    createCells: (payout) => createCells(payout, () => table.refresh()),
    summarize: (payouts) => formatWageTotals(payouts.map(toTotal), payouts.filter(isSuperseded).map(toTotal)),
  });
  return table;
}
