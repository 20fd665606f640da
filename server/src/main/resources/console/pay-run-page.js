// One pay run: whether everyone is paid, its payouts, and its cancellation.

import { getJson, iteratePages, postJson } from './api.js';
import {
  createBadge,
  createCard,
  createEmptyState,
  createNotice,
  createTotalTile,
  createUserText,
} from './components.js';
import { createCloseButton, createOperatorButton, createTextField, openActionDialog, openDialog } from './dialog.js';
import { html, updateChildren } from './dom.js';
import { createExportButtons } from './export.js';
import { createFilterForm, createFilterSelect, createSearchField } from './filter-form.js';
import { formatCount, formatNoun, formatTotals } from './format.js';
import { countPayouts, filterTotals, STATES } from './incident-model.js';
import { createUrl } from './location.js';
import { createPayoutTable } from './payout-table.js';
import { createLiveElement, pollWhileShown } from './store.js';

const getPath = (payRunId) => `/v1/pay-runs/${encodeURIComponent(payRunId)}`;

/** A payout that is pending in a cancelled run is on its way to the bank. */
const selectUnstopped = ({ totals, cancelled }) =>
  totals.filter(({ state }) => ['paid', 'uncertain'].includes(state) || (cancelled && state === 'pending'));

const describeUnstopped = (run) =>
  `too late for ${formatTotals(selectUnstopped(run))}, which the bank has paid or may still pay.`;

/** Returns a sentence for each group of rows that a corrected file must not simply pay. */
function listUnstoppedGroups(run) {
  const unstoppedCount = countPayouts(selectUnstopped(run));
  const earlierCount = run.cancelled_earlier_count;
  const failedCount = run.payout_count - run.replacement_count - run.stopped_count - earlierCount - unstoppedCount;
  return [
    unstoppedCount > 0 && `It was ${describeUnstopped(run)}`,
    failedCount > 0 && `Declined, returned, written off or still owed: ${formatNoun(failedCount, 'row')}.`,
    earlierCount > 0 && `Cancelled by key before: ${formatNoun(earlierCount, 'row')}.`,
    run.may_omit_payouts &&
      'The bank may have paid more rows before a restore or an upgrade. Pay the same file again under this ID, which sends nothing.',
    run.undecided_count > 0 && `Wait with a corrected file: ${formatNoun(run.undecided_count, 'row')} undecided.`,
  ].filter(Boolean);
}

const CORRECTION_ADVICE =
  "A corrected file can pay twice, unless it has only rows whose cancellation_group in this run's CSV export is stopped. " +
  'For cancelled_earlier, decide by the reason.';

function openCancellationResult(run) {
  openDialog(
    'Not every payout was stopped',
    html('p', `Cancelled: ${formatNoun(run.stopped_count, 'payout')}.`),
    html('p.error', [...listUnstoppedGroups(run), CORRECTION_ADVICE].join(' ')),
    html('footer', createCloseButton('Close')),
  );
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
      await postJson(`${getPath(payRunId)}/cancel`, { reason });
      location.hash = createUrl('#/pay-runs', { search: payRunId });
    },
  });
}

/** `getRun()` returns the run as it was last polled, or nothing after a failed poll. */
function openCancelDialog(payRunId, getRun) {
  const describeEffect = (run) =>
    `This is final. It stops the unsent ones among ${formatTotals(filterTotals(run.totals, { state: 'pending' }))}, ` +
    `and every payout that is submitted to this run later. It is already ${describeUnstopped(run)}`;
  openActionDialog({
    title: 'Cancel pay run',
    description: [
      html('strong', createUserText(payRunId)),
      createLiveElement('p', () => (getRun() ? describeEffect(getRun()) : "The run's payouts cannot be counted now.")),
    ],
    submitLabel: 'Stop its payouts',
    async submit({ reason }) {
      const run = await postJson(`${getPath(payRunId)}/cancel`, { reason });
      if (listUnstoppedGroups(run).length > 0) openCancellationResult(run);
    },
  });
}

function* listNotices(run) {
  const { cancellation, cancelled, missing_count, conflict_count, replaced_elsewhere_count } = run;
  if (cancellation) {
    const title = cancelled ? 'The run is cancelled' : 'The cancellation has not reached every shard. Cancel again.';
    yield {
      tone: cancelled ? 'info' : 'danger',
      title,
      text: [`${cancellation.actor}: `, createUserText(cancellation.reason)],
    };
  }
  if (cancelled && listUnstoppedGroups(run).length > 0) {
    yield { tone: 'danger', title: listUnstoppedGroups(run).join(' '), text: CORRECTION_ADVICE };
  }
  if (missing_count > 0) {
    const title = `The file has at least ${formatNoun(missing_count, 'row')} without a payout`;
    const risk = run.may_omit_payouts ? 'The bank may have paid them before a restore or an upgrade. ' : '';
    yield { tone: 'warning', title, text: `${risk}Unless payoutdb pay is still running, run the same file again.` };
  }
  if (conflict_count > 0) {
    yield { tone: 'danger', title: `The bank's receipts contradict ${formatNoun(conflict_count, 'payout')}` };
  }
  if (replaced_elsewhere_count > 0) {
    yield {
      tone: 'info',
      title: `Payouts with a replacement outside this run: ${formatCount(replaced_elsewhere_count)}`,
    };
  }
}

function createSummary(run, getRun) {
  const selectOwed = (...states) => run.owed.filter((total) => states.includes(total.state));
  return [
    html(
      'div.heading',
      html('h1', 'Pay run ', createUserText(run.pay_run_id)),
      createBadge(run.fully_paid ? 'fully_paid' : 'not_fully_paid'),
      html('span.muted', `${formatNoun(run.payout_count, 'payout')}, ${formatCount(run.withdrawn_count)} withdrawn`),
      (!run.cancelled || run.undecided_count > 0) &&
        createOperatorButton(run.cancelled ? 'Repeat cancellation' : 'Cancel pay run', () =>
          openCancelDialog(run.pay_run_id, getRun),
        ),
    ),
    html(
      'div.tiles',
      createTotalTile('Paid', filterTotals(run.totals, { state: 'paid' }), 'good', 'The bank confirmed them'),
      createTotalTile('Pending', selectOwed('pending'), 'info', 'With no receipt yet'),
      createTotalTile('Uncertain', selectOwed('uncertain'), 'danger', 'May have reached the bank'),
      createTotalTile('Failed', selectOwed('declined', 'cancelled'), 'warning', 'They need a replacement'),
    ),
    html('ul.notices', [...listNotices(run)].map(createNotice)),
  ];
}

export function mountPayRunPage(container) {
  const summary = html('div.stack');
  const table = createPayoutTable();
  let payRunId, filter, run;
  const getSelectedTotals = () => (filter.owed ? run?.owed : run && filterTotals(run.totals, filter)) ?? [];
  const exportButtons = createExportButtons(() => ({
    path: '/v1/payout-export',
    filter: { ...filter, pay_run_id: payRunId },
    expectedCount: countPayouts(getSelectedTotals()),
    baseName: 'pay-run',
  }));
  const payoutCard = createCard('Payouts', null, html('div.toolbar', exportButtons), table.element);
  function showRun(values) {
    payRunId = values.search.trim();
    filter = values.show === 'owed' ? { owed: true } : { state: values.show };
    run = null;
    payoutCard.hidden = true;
    const content = html(
      'div.stack',
      createEmptyState(payRunId ? 'Loading…' : 'Enter the ID that payoutdb pay got as --pay-run.'),
    );
    summary.replaceChildren(content);
    if (!payRunId) return table.show({ createPages: () => [] });
    pollWhileShown(
      content,
      () => getJson(getPath(payRunId)),
      (result, error) => {
        run = result;
        payoutCard.hidden = !run;
        updateChildren(content, run ? createSummary(run, () => run) : html('p.error', error.message));
      },
    );
    table.show({
      createPages: () => iteratePages(`${getPath(payRunId)}/payouts`, filter),
      emptyText: 'No payout matches.',
      getSummary: () => run && formatTotals(getSelectedTotals()),
    });
  }
  const form = createFilterForm(
    [createSearchField('Pay run', 'Pay run ID'), createFilterSelect('show', 'Payouts', ['owed', ...STATES])],
    showRun,
  );
  container.append(createCard('Find a pay run', null, form.element), summary, payoutCard);
}
