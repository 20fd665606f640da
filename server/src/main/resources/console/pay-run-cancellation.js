// Cancels a pay run, and shows the API's counts of what the cancellation reached.

import { postJson } from './api.js';
import { createTable, createUserText } from './components.js';
import { createCloseButton, createTextField, openActionDialog, openDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount, formatNoun, formatTotals } from './format.js';
import { filterTotals } from './incident-model.js';
import { createUrl } from './location.js';
import { createLiveElement } from './store.js';

export const getPayRunPath = (payRunId) => `/v1/pay-runs/${encodeURIComponent(payRunId)}`;

/** The label of each group of rows, the field that counts it, and what it means for a corrected file. */
const GROUPS = [
  ['Stopped', 'stopped_count', 'Not paid. A corrected file may pay them.'],
  ['Too late', 'too_late_count', 'The bank has answered, or they are written off. Leave them out of a corrected file.'],
  ['Undecided', 'undecided_count', 'Each may still be paid. Wait with a corrected file until none is left.'],
  ['Cancelled earlier', 'cancelled_earlier_count', 'Cancelled by key. Its reason decides whether to pay each again.'],
];

const isWhollyStopped = (run) =>
  !run.may_omit_payouts && !run.missing_count && GROUPS.slice(1).every(([, field]) => run[field] === 0);

export const getCancellationTitle = (run) =>
  isWhollyStopped(run) ? 'Every payout was stopped' : 'Not every payout was stopped';

export function createCancellationResult(run) {
  const rows = GROUPS.filter(([, field], index) => index === 0 || run[field] > 0).map(([label, field, meaning]) =>
    html('tr', html('th', { scope: 'row' }, label), html('td.number', formatCount(run[field])), html('td.wrapped', meaning)),
  );
  return [
    createTable(['Group', '>Rows', 'Meaning'], rows),
    run.may_omit_payouts &&
      html(
        'p.error',
        'The bank may have paid more rows before a restore or an upgrade. Pay the same file again under this ID, which sends nothing.',
      ),
    run.missing_count > 0 && html('p.error', `These counts lack ${formatNoun(run.missing_count, 'row')} of the file.`),
    html(
      'p.advice',
      'Pay a corrected file under a new ID, with ',
      html('code', '--corrects ', createUserText(run.pay_run_id)),
      ". The run's export has the group of each row.",
    ),
  ];
}

/** Cancels a run by its ID, because one that a restore has lost has no page. */
export function openLostRunDialog() {
  openActionDialog({
    title: 'Cancel pay run',
    description: html(
      'p',
      'This is final. Type the ID exactly: a run that was lost is unknown, so a wrong ID is accepted too. ' +
        'The bank may have paid payouts that the run does not show.',
    ),
    fields: createTextField('payRunId', 'Pay run ID'),
    submitLabel: 'Stop its payouts',
    async submit({ payRunId, reason }) {
      await postJson(`${getPayRunPath(payRunId)}/cancel`, { reason });
      location.hash = createUrl('#/pay-runs', { search: payRunId });
    },
  });
}

function describeEffect(run) {
  const [pending, uncertain] = ['pending', 'uncertain'].map((state) => filterTotals(run.totals, { state }));
  return (
    `This is final. It stops the unsent ones among ${formatTotals(pending)}, and every payout that is submitted to ` +
    `this run later. It is already too late for ${formatNoun(run.too_late_count, 'row')}.` +
    (uncertain.length > 0 ? ` The bank may also have ${formatTotals(uncertain)}.` : '')
  );
}

/** `getRun()` returns the run as it was last polled, or nothing after a failed poll. */
export function openCancelDialog(payRunId, getRun) {
  openActionDialog({
    title: 'Cancel pay run',
    description: [
      html('strong', createUserText(payRunId)),
      createLiveElement('p', () => (getRun() ? describeEffect(getRun()) : "The run's payouts cannot be counted now.")),
    ],
    submitLabel: 'Stop its payouts',
    async submit({ reason }) {
      const run = await postJson(`${getPayRunPath(payRunId)}/cancel`, { reason });
      openDialog(getCancellationTitle(run), createCancellationResult(run), html('footer', createCloseButton('Close')));
    },
  });
}
