// The dialogs of the actions that the API allows for one payout.

import { ApiError, postJson } from './api.js';
import { createFacts, createUserText } from './components.js';
import { createCheckbox, createSelectField, createTextField, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { describeConflicts, getBankState, listIdentityFacts } from './payout-dialogs.js';

/** Posts a bulk request with one item. Keys go in a body, because a browser removes "." and ".." from a path. */
async function postSingleItem(path, body) {
  const [result] = (await postJson(path, body)).results;
  if (result.error) throw new ApiError(result.error);
  return result;
}

const createConfirmationField = () =>
  createTextField('bank_confirmation', "The bank's confirmation, such as a case number");

const RESOLUTION_OPTIONS = [
  ['paid', 'Paid'],
  ['declined', 'Declined'],
  ['cancelled', 'Not received, never to be paid'],
];

const listResolutionOptions = ({ allowed_actions }) =>
  RESOLUTION_OPTIONS.filter(([state]) => allowed_actions.includes(`resolve_as_${state}`));

function openResolveDialog(payout, onChange) {
  const isUnsent = payout.state === 'pending';
  openActionDialog({
    title: 'Resolve payout',
    description: [
      createFacts(listIdentityFacts(payout)),
      isUnsent && html('p.error', 'This payout was never sent to the bank. To pay it, run its payroll again instead.'),
      html('p', 'This is final. A payout that is recorded as paid is never sent.'),
    ],
    fields: [
      createSelectField('state', 'What the bank confirmed', [['', 'Choose…'], ...listResolutionOptions(payout)]),
      isUnsent && createCheckbox('paid_elsewhere', 'true', 'The worker was paid outside payoutdb'),
      createConfirmationField(),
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

function openConflictDialog(payout, onChange) {
  openActionDialog({
    title: 'Settle conflict',
    description: [
      createFacts([
        ...listIdentityFacts(payout),
        ['Conflict', describeConflicts(payout)],
        ['Replaced by', payout.replaced_by && createUserText(payout.replaced_by)],
      ]),
      html('p', 'This ends the alarm, and moves no money. Recall a wrong payment at the bank first.'),
    ],
    fields: [
      createConfirmationField(),
      payout.conflicting_receipts &&
        createCheckbox(
          'reversed',
          'true',
          'The bank confirms that these receipts moved no money. If that is false, a replacement pays twice.',
        ),
    ],
    submitLabel: 'Settle',
    async submit({ bank_confirmation, reversed, reason }) {
      const body = {
        expected_version: payout.version,
        bank_confirmation,
        receipts_reversed: Boolean(reversed),
        reason,
      };
      await postJson(`/v1/payouts/${encodeURIComponent(payout.idempotency_key)}/settle-conflict`, body);
      onChange();
    },
  });
}

/** A replay sends nothing, so the dialog must not close as if it had paid. */
function refuseReplay({ payout }) {
  if (!payout.replayed) return;
  throw new Error(
    `Nothing was sent now. This payout was already reissued as ${payout.idempotency_key}, which is ${getBankState(payout)}.`,
  );
}

/** Returns the `open` function of an action that needs only the payout's key. `checkResult` may throw. */
function createKeyAction({ path, text, checkResult, ...dialog }) {
  return (payout, onChange) =>
    openActionDialog({
      ...dialog,
      description: [createFacts(listIdentityFacts(payout)), html('p', text)],
      async submit({ reason }) {
        const result = await postSingleItem(path, { idempotency_keys: [payout.idempotency_key], reason });
        onChange();
        checkResult?.(result);
      },
    });
}

/** `names` are values of a payout's `allowed_actions`. */
const ACTIONS = [
  { names: ['settle_conflict'], label: 'Settle conflict', open: openConflictDialog },
  { names: RESOLUTION_OPTIONS.map(([state]) => `resolve_as_${state}`), label: 'Resolve', open: openResolveDialog },
  {
    names: ['cancel'],
    label: 'Stop',
    open: createKeyAction({
      title: 'Cancel payout',
      text: 'This is final, and the key stays used. It fails if the payout is already on its way to the bank.',
      submitLabel: 'Stop it',
      path: '/v1/payout-cancellations',
    }),
  },
  {
    names: ['reissue'],
    label: 'Reissue',
    open: createKeyAction({
      title: 'Reissue payout',
      text: 'This pays the same amount to the same bank account, once, under a linked key. For another bank account, submit a payout that names this key in "replaces".',
      submitLabel: 'Pay again',
      needsReason: false,
      path: '/v1/payout-reissues',
      checkResult: refuseReplay,
    }),
  },
  {
    names: ['write_off'],
    label: 'Write off',
    open: createKeyAction({
      title: 'Write off payout',
      text: 'It no longer counts as owed. Do this only if the worker was paid otherwise, or is owed nothing.',
      submitLabel: 'Write off',
      path: '/v1/payout-write-offs',
    }),
  },
];

/** Each action has a `label`, and `open(payout, onChange)`. */
export const listPayoutActions = ({ allowed_actions }) =>
  ACTIONS.filter(({ names }) => names.some((name) => allowed_actions.includes(name)));
