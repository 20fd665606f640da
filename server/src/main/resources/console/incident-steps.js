// What an operator must do about an incident, in order.

import { postLedgerActions } from './api.js';
import { createResumeButton } from './cluster-actions.js';
import { createLink, joinUserTexts } from './components.js';
import { createOperatorButton, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { formatNoun, formatShards, sumBy } from './format.js';
import {
  countOpenContradictions,
  countPayouts,
  getIncidentLink,
  getLedgerState,
  getWithheldAccounts,
  needsKeys,
  UNRESOLVED_FILTER,
} from './incident-model.js';
import { openLostRunDialog } from './pay-run-cancellation.js';
import { countMissingSalvage, openSalvageDialog } from './salvage-dialog.js';
import { openSettlementDialog } from './settlement-dialog.js';
import { store } from './store.js';

/** Creates a button that performs `action` on every one of `ledgers`. */
function createLedgerButton(ledgers, action, label, description) {
  const submit = ({ reason }) => postLedgerActions(ledgers, action, () => ({ reason }));
  const title = `${label}: ${ledgers.length === 1 ? `ledger ${ledgers[0].id}` : formatNoun(ledgers.length, 'ledger')}`;
  return createOperatorButton(label, () => openActionDialog({ title, description, submitLabel: label, submit }));
}

function createSettlementButton(incident, label) {
  return createOperatorButton(label, () => openSettlementDialog(incident.ledgers));
}

function* listBlockerSteps(incident) {
  const openLedgers = incident.ledgers.filter((ledger) => !ledger.signed_off);
  const unfenced = openLedgers.filter((ledger) => ledger.forced && !ledger.forced.fence_confirmed_by);
  if (unfenced.length > 0) {
    const bankLists = unfenced.flatMap((ledger) =>
      ledger.sign_off_blockers.filter((_, index) => ledger.sign_off_blocker_codes[index] === 'bank_list_unconfirmed'),
    );
    const text = [
      'Stop the old gateways or revoke their bank credentials, and have the bank confirm that it holds no unprocessed request from them.',
      ...new Set(bankLists),
      'A false confirmation can cause a double payment.',
    ].join(' ');
    const action = createLedgerButton(unfenced, 'confirm-fence', 'Confirm fence', html('p', text));
    yield { tone: 'danger', title: 'Fence the old gateways', text, action };
  }
  const withoutKeys = openLedgers.filter(needsKeys);
  if (withoutKeys.length > 0) {
    const text = 'Ask the bank which payouts they are for or replace, and withhold those keys.';
    const action = createSettlementButton(incident, 'Withhold keys');
    yield { tone: 'danger', title: 'Identify the invalid receipts', text, action };
  }
  const contradicted = openLedgers.filter((ledger) => countOpenContradictions(ledger) > 0);
  if (contradicted.length > 0) {
    yield {
      tone: 'danger',
      title: `Review ${formatNoun(sumBy(contradicted, countOpenContradictions), 'contradiction')}`,
      text: 'Sources disagree about these payouts. That blocks sign-off until an operator settles it.',
      action: createSettlementButton(incident, 'Settle'),
    };
  }
  const waiting = openLedgers.filter(
    (ledger) => ledger.sign_off_blockers.length > 0 && ![...unfenced, ...withoutKeys, ...contradicted].includes(ledger),
  );
  if (waiting.length > 0) {
    const text = [...new Set(waiting.flatMap((ledger) => ledger.sign_off_blockers))].join(' ');
    const title = `The sign-off is blocked on ${formatShards(waiting.map((ledger) => ledger.shard))}`;
    yield { tone: 'warning', title, text };
  }
}

const describeAssumptions = (ledgers) => [...new Set(ledgers.map(({ assumption }) => assumption))].join(' ').trim();

/** What an operator must consider before a sign-off, although it does not block one. */
function* listReviewSteps(incident) {
  const openLedgers = incident.ledgers.filter((ledger) => !ledger.signed_off);
  const assumptions = describeAssumptions(openLedgers.filter(({ complete }) => complete));
  if (assumptions) yield { tone: 'warning', title: 'Check what the promotion assumed', text: assumptions };
  const waivedNames = new Set(openLedgers.flatMap(({ sources }) => sources.waived.map(({ name }) => name)));
  if (waivedNames.size > 0) {
    const text = ['The recovery went on without ', joinUserTexts([...waivedNames]), ". Each ledger's details say why."];
    yield { tone: 'warning', title: `Review ${formatNoun(waivedNames.size, 'waived source')}`, text };
  }
}

function* listSignOffSteps(incident) {
  const ready = incident.ledgers.filter((ledger) => getLedgerState(ledger) === 'awaiting_sign_off');
  if (ready.length === 0) return;
  if (ready.some((ledger) => !ledger.complete)) {
    const text =
      'Cancellations, write-offs and pauses may be lost. So the sign-off pauses the outbox, and nothing is sent until ' +
      'you have repeated them and resumed it.';
    const action = createLedgerButton(ready, 'sign-off', 'Sign off', html('p', text));
    yield { tone: 'danger', title: `Sign off ${formatNoun(ready.length, 'ledger')}`, text, action };
    return;
  }
  const paused = ready.map(({ shard }) => shard).filter((shard) => store.shards?.[shard].outbox_paused);
  const totals = ready.filter(({ shard }) => !paused.includes(shard)).flatMap((ledger) => ledger.totals);
  const sendCount =
    countPayouts(totals, { state: 'pending' }) - countPayouts(totals, { status: 'unresolved', state: 'pending' });
  const shards = formatShards(ready.map((ledger) => ledger.shard));
  const text =
    `Nothing goes to the bank from ${shards} until then. Sign-off resumes the outbox` +
    `${sendCount > 0 ? `, which pays ${formatNoun(sendCount, 'payout')} of the gap proven unsent` : ''}.` +
    (paused.length > 0 ? ` A pause still holds ${formatShards(paused)} afterwards.` : '') +
    ' Unresolved and uncertain payouts do not block it, and are not sent.';
  const action = createLedgerButton(ready, 'sign-off', 'Sign off', html('p', text));
  yield { tone: 'danger', title: `Sign off ${formatNoun(ready.length, 'ledger')} to resume paying`, text, action };
}

function* listLostOrderSteps(incident) {
  if (!incident.ledgers.some((ledger) => ledger.awaits_resume)) return;
  const text =
    'Run the later payrolls again, and repeat every cancellation, resolution, write-off, reissue ' +
    'and token revocation of that time, ' +
    'all in their original order. A resume states that you have, and pays all that is still pending.';
  const action = createOperatorButton('Cancel a pay run', openLostRunDialog);
  yield { tone: 'danger', title: 'Repeat the lost orders', text, action };
}

/** After chained failovers, a shard's outbox also waits for the ledgers of other incidents. */
function* listOtherIncidentSteps(incident) {
  const holdsOutbox = (ledger) => !ledger.signed_off && incident.shards.includes(ledger.shard);
  const others = store.incidents.filter((other) => other.id !== incident.id && other.ledgers.some(holdsOutbox));
  if (others.length > 0) {
    yield {
      tone: 'danger',
      title: `Also sign off ${formatNoun(others.length, 'other incident')} of these shards`,
      text: 'A shard resumes paying when all its ledgers are signed off. A payout that was lost twice is in both.',
      action: createLink(getIncidentLink(others[0]), 'Open next'),
    };
  }
}

function* listFollowUpSteps(incident, showEntries) {
  const createFilterButton = (filter) => html('button', { onclick: () => showEntries(filter) }, 'Show them');
  const salvagedCount = countMissingSalvage(incident.ledgers);
  if (salvagedCount > 0) {
    yield {
      tone: 'danger',
      title: `Pay or dismiss ${formatNoun(salvagedCount, 'salvaged payout')}`,
      text: 'They were acknowledged, and only a witness or node that has returned had them. Nothing pays them by itself.',
      action: html('button', { onclick: () => openSalvageDialog(incident.ledgers) }, 'Show them'),
    };
  }
  const unresolvedCount = countPayouts(incident.totals, UNRESOLVED_FILTER);
  if (unresolvedCount > 0) {
    const text =
      'Their bank details were lost. Run the same payroll again with the same keys, as in payoutdb pay FILE: ' +
      'it pays these, and replays the rest without paying twice.';
    const title = `Resubmit ${formatNoun(unresolvedCount, 'unresolved payout')}`;
    yield { tone: 'warning', title, text, action: createFilterButton(UNRESOLVED_FILTER) };
  }
  const uncertainCount = countPayouts(incident.totals, { state: 'uncertain' });
  if (uncertainCount > 0) {
    const text = "A late receipt settles them without you. Otherwise resolve each with the bank's confirmation.";
    const title = `Ask the bank about ${formatNoun(uncertainCount, 'uncertain payout')}`;
    yield { tone: 'warning', title, text, action: createFilterButton({ state: 'uncertain' }) };
  }
  const shardUncertainCount = sumBy(incident.shards, (shard) => store.shards?.[shard].uncertain_count);
  if (shardUncertainCount > uncertainCount) {
    const title = `These shards have ${formatNoun(shardUncertainCount - uncertainCount, 'uncertain payout')} outside this gap`;
    yield { tone: 'warning', title, action: createLink('#/uncertain', 'Review') };
  }
  const countFailed = (totals) =>
    countPayouts(totals, { state: 'declined' }) + countPayouts(totals, { state: 'cancelled' });
  const unpaidCount = countFailed(store.health?.owed.totals ?? []);
  if (unpaidCount > 0 && countFailed(incident.totals) > 0) {
    const text = 'Those of this gap may be among them. Pay each again, or write it off.';
    const title = `Review ${formatNoun(unpaidCount, 'failed payout')} still owed`;
    yield { tone: 'warning', title, text, action: createLink('#/owed', 'Review') };
  }
  const withheldAccounts = incident.ledgers.flatMap(getWithheldAccounts);
  if (withheldAccounts.length > 0) {
    const text = [
      'The payouts of ',
      joinUserTexts(withheldAccounts),
      ' become uncertain until the release. Ask the owner of the payroll for the keys before each paid replacement ' +
        'in its chain, and withhold them.',
    ];
    const title = `Review ${formatNoun(withheldAccounts.length, 'withheld account')}`;
    yield { tone: 'danger', title, text, action: createSettlementButton(incident, 'Release accounts') };
  }
  const mismatchCount = sumBy(incident.ledgers, (ledger) => ledger.comparison?.mismatch_count);
  if (mismatchCount > 0) {
    const text = "The background comparison with the bank's receipt log found them. Run payoutdb audit to list them.";
    yield {
      tone: 'danger',
      title: `Investigate ${formatNoun(mismatchCount, 'mismatch', 'mismatches')} with the bank`,
      text,
    };
  }
  const incomplete = incident.ledgers.filter(({ complete }) => !complete);
  if (incomplete.length > 0) {
    const text =
      'Acknowledged payouts that never reached the bank may be missing. Resubmit every recent payroll with the same keys. ' +
      (describeAssumptions(incomplete) || 'The failover was forced.');
    yield {
      tone: 'danger',
      title: `The ledger is incomplete on ${formatShards(incomplete.map(({ shard }) => shard))}`,
      text,
    };
  }
}

/** Returns the notices of `incident`. `showEntries(filter)` applies a filter to the page's table. */
export function listSteps(incident, showEntries) {
  const steps = [
    ...listBlockerSteps(incident),
    ...listReviewSteps(incident),
    ...listSignOffSteps(incident),
    ...listLostOrderSteps(incident),
    ...listOtherIncidentSteps(incident),
    ...listFollowUpSteps(incident, showEntries),
  ];
  const pendingCount = countPayouts(incident.totals, { state: 'pending' });
  const paused = incident.shards.filter((shard) => store.shards?.[shard].outbox_paused);
  if (paused.length > 0) {
    const text = 'Nothing is sent, also after sign-off, until an operator resumes it.';
    const action = createResumeButton(
      'Resume',
      paused.map((shard) => store.shards[shard]),
    );
    steps.push({ tone: 'warning', title: `The outbox is paused on ${formatShards(paused)}`, text, action });
  }
  if (store.unavailableLedgerShards.length > 0) {
    const text = 'They may belong to this incident, and need a sign-off. Return here when every shard answers.';
    steps.push({ tone: 'danger', title: `The ledgers of ${formatShards(store.unavailableLedgerShards)} are missing`, text });
  }
  if (steps.length === 0 && store.health?.status !== 'ok') {
    const text =
      pendingCount > 0
        ? `${formatNoun(pendingCount, 'payout')} of the gap still wait, and the cluster is not known to be healthy.`
        : 'This incident needs nothing more, but the cluster is not known to be healthy.';
    steps.push({ tone: 'warning', title: 'Check the cluster', text, action: createLink('#/overview', 'Open overview') });
  }
  const text =
    pendingCount > 0
      ? `${formatNoun(pendingCount, 'payout')} of the gap will go to the bank with the outbox.`
      : 'Every ledger is signed off, and every payout of the gap has a final state.';
  return steps.length > 0 ? steps : [{ tone: 'good', title: 'Nothing to do', text }];
}
