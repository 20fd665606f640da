// The pay runs, and one of them: whether everyone is paid, and its payouts.

import { getJson, iteratePages } from './api.js';
import {
  createBadge,
  createCard,
  createEmptyState,
  createNotice,
  createPayRunLink,
  createTotalTile,
  createUserText,
} from './components.js';
import { createOperatorButton } from './dialog.js';
import { html, updateChildren } from './dom.js';
import { createExportButtons } from './export.js';
import { createFilterForm, createFilterSelect, createSearchField } from './filter-form.js';
import { formatCount, formatDateTime, formatLabel, formatNoun, formatWageTotals } from './format.js';
import { countPayouts, filterTotals, STATES } from './incident-model.js';
import { createCancellationResult, getCancellationTitle, getPayRunPath, openCancelDialog } from './pay-run-cancellation.js';
import { createPayRunTable, showPayRuns } from './pay-run-list.js';
import { createPayoutTable } from './payout-table.js';
import { createReviewButton } from './review-dialog.js';
import { pollWhileShown } from './store.js';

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
  if (['awaiting_approval', 'scheduled'].includes(run.hold?.state)) {
    const { state, release_at } = run.hold;
    yield {
      tone: state === 'scheduled' ? 'info' : 'warning',
      title: state === 'scheduled' ? 'The run is scheduled' : 'The run awaits an approval',
      text: release_at && `Its release time is ${formatDateTime(release_at)}.`,
      action: state === 'awaiting_approval' && createReviewButton(run.hold),
    };
  }
  if (run.corrects?.length > 0) {
    const links = run.corrects.map((payRunId, index) => [index > 0 && ', ', createPayRunLink(payRunId)]);
    yield { tone: 'info', title: ['This run corrects ', links] };
  }
  if (run.control_total === 'none' && !cancelled) {
    const text = 'Rows that were lost before the file was submitted cannot be noticed. Compare the totals with the payroll.';
    yield { tone: 'warning', title: 'The run has no control total', text };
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

function createTiles(run) {
  const selectOwed = (...states) => run.owed.filter((total) => states.includes(total.state));
  const createOptionalTile = (label, totals, caption) =>
    totals.length > 0 && createTotalTile(label, totals, 'neutral', caption);
  return html(
    'div.tiles',
    createTotalTile('Paid', filterTotals(run.totals, { state: 'paid' }), 'good', 'The bank confirmed them'),
    createOptionalTile('Submitted', selectOwed('submitted'), 'The bank has accepted them'),
    createTotalTile('Pending', selectOwed('pending'), 'info', 'With no receipt yet'),
    createTotalTile('Uncertain', selectOwed('uncertain'), 'danger', 'May have reached the bank'),
    createTotalTile('Failed', selectOwed('declined', 'cancelled'), 'warning', 'They need a replacement'),
    createOptionalTile('Cancelled', run.cancelled_totals, 'Stopped on request'),
    createOptionalTile('Written off', run.written_off_totals, 'No longer owed'),
  );
}

function createSummary(run, getRun) {
  const details = [
    `${formatNoun(run.payout_count, 'payout')}, ${formatCount(run.withdrawn_count)} withdrawn`,
    run.run_type && formatLabel(run.run_type),
    run.period && `${run.period.start} to ${run.period.end}`,
  ];
  return [
    html(
      'div.heading',
      html('h1', 'Pay run ', createUserText(run.pay_run_id)),
      run.employer !== 'default' && html('span.muted', `Employer ${run.employer}`),
      createBadge(run.fully_paid ? 'fully_paid' : 'not_fully_paid'),
      html('span.muted', details.filter(Boolean).join(' · ')),
      (!run.cancelled || run.undecided_count > 0) &&
        createOperatorButton(run.cancelled ? 'Repeat cancellation' : 'Cancel pay run', () =>
          openCancelDialog(run.pay_run_id, getRun),
        ),
    ),
    createTiles(run),
    html('ul.notices', [...listNotices(run)].map(createNotice)),
    run.cancelled && createCard(getCancellationTitle(run), null, createCancellationResult(run)),
  ];
}

/** A text that is not a valid ID is the ID of no run. */
const isAbsence = (error) => ['not_found', 'invalid_request'].includes(error?.code);

/** Shows the run whose ID is the search text, or else the runs whose ID contains it. */
export function mountPayRunPage(container) {
  const summary = html('div.stack');
  const [payoutTable, runTable] = [createPayoutTable(), createPayRunTable()];
  let payRunId, filter, run;
  const getSelectedTotals = () => (filter.owed ? run?.owed : run && filterTotals(run.totals, filter)) ?? [];
  const exportButtons = createExportButtons(() => ({
    path: '/v1/payout-export',
    filter: { ...filter, pay_run_id: payRunId },
    expectedCount: countPayouts(getSelectedTotals()),
    baseName: 'pay-run',
  }));
  const payoutCard = createCard('Payouts', null, html('div.toolbar', exportButtons), payoutTable.element);
  const runCard = createCard('Pay runs', 'In the order of their IDs', runTable.element);
  let shownCard;

  /** Only the table that is shown reads from the API. */
  function showCard(card) {
    if (card === shownCard) return;
    shownCard?.remove();
    shownCard = card;
    container.append(card);
    if (card === runCard) return showPayRuns(runTable, payRunId);
    payoutTable.show({
      createPages: () => iteratePages(`${getPayRunPath(payRunId)}/payouts`, filter),
      emptyText: 'No payout matches.',
      getSummary: () =>
        run && formatWageTotals(getSelectedTotals(), filter.owed ? [] : filterTotals(run.superseded_totals, filter)),
    });
  }

  function showSearch(values) {
    payRunId = values.search.trim();
    filter = values.show === 'owed' ? { owed: true } : { state: values.show };
    run = null;
    shownCard?.remove();
    shownCard = null;
    const content = html('div.stack', payRunId && createEmptyState('Loading…'));
    summary.replaceChildren(content);
    summary.hidden = !payRunId;
    if (!payRunId) return showCard(runCard);
    pollWhileShown(
      content,
      () => getJson(getPayRunPath(payRunId)),
      (result, error) => {
        run = result;
        summary.hidden = isAbsence(error);
        if (run || isAbsence(error)) showCard(run ? payoutCard : runCard);
        updateChildren(content, run ? createSummary(run, () => run) : html('p.error', error.message));
      },
    );
  }

  container.append(summary);
  const form = createFilterForm(
    [createSearchField('Pay run', 'An ID, or a part of one'), createFilterSelect('show', 'Payouts', ['owed', ...STATES])],
    showSearch,
  );
  container.prepend(createCard('Find a pay run', null, form.element));
}
