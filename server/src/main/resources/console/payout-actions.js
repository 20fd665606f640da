// What an operator can do with one payout.

import { ApiError, postJson } from './api.js';
import { createFacts } from './components.js';
import { createCheckbox, createSelectField, createTextField, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { listIdentityFacts } from './payout-dialogs.js';

/** Posts a bulk request with one item. Keys go in a body, because a browser removes "." and ".." from a path. */
async function postSingleItem(path, body) {
  const [result] = (await postJson(path, body)).results;
  if (result.error) throw new ApiError(result.error);
}

function openResolveDialog(payout, onChange) {
  const isUnsent = payout.state === 'pending';
  openActionDialog({
    title: 'Resolve payout',
    description: [
      createFacts(listIdentityFacts(payout)),
      isUnsent &&
        html('p.error', 'This payout was never sent to the bank. To pay it, run its payroll again instead.'),
      html('p', 'This is final. A payout that is recorded as paid is never sent.'),
    ],
    fields: [
      createSelectField('state', 'What the bank confirmed', [
        ['', 'Choose…'],
        ['paid', 'Paid'],
        ['declined', 'Declined'],
        ['cancelled', 'Never received, and will not be paid: cancel it'],
      ]),
      isUnsent && createCheckbox('paid_elsewhere', 'true', 'The worker was paid outside payoutdb'),
      createTextField('bank_confirmation', "The bank's confirmation, such as a case number"),
    ],
    submitLabel: 'Resolve',
    async submit({ state, paid_elsewhere, bank_confirmation, reason }) {
      if (isUnsent && state === 'paid' && !paid_elsewhere) {
        throw new Error('It was never sent, so the worker would get nothing. Confirm that they were paid otherwise.');
      }
      const { idempotency_key, account_id, version } = payout;
      const resolutions = [{ idempotency_key, account_id, expected_version: version, state, bank_confirmation }];
      await postSingleItem('/v1/payout-resolutions', { reason, resolutions });
      onChange();
    },
  });
}

const ACTIONS = [
  {
    label: 'Resolve',
    open: openResolveDialog,
    isAllowed: ({ state, gap }) => state === 'uncertain' || (state === 'pending' && gap?.status === 'unresolved'),
  },
];

/** Each action has a `label`, and `open(payout, onChange)`. */
export const listPayoutActions = (payout) => ACTIONS.filter((action) => action.isAllowed(payout));
