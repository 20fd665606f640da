// The console's pay runs, on the cluster that ConsolePayRunsIT.java runs.

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';
import {
  defects,
  dialog,
  getButton,
  getGroupRow,
  openPage,
  page,
  saveScreenshot,
  send,
  signIn,
  submitDialog,
  waitForTile,
} from './browser.js';

const { APPROVER_TOKEN, CLIENT_TOKEN, OPERATOR_TOKEN, PROVIDER_URL, PROVIDER_TOKEN } = process.env;
const AMOUNT_MINOR = 10_000;

const getRow = (text) => page.locator('.paged tbody tr').filter({ has: page.getByText(text, { exact: true }) });
const getCard = (title) => page.locator('.card', { has: page.getByRole('heading', { name: title }) });
let nextAccountNumber = 100_000;

async function configureBank(settings) {
  const response = await fetch(`${PROVIDER_URL}/v1/settings`, {
    method: 'PUT',
    headers: { Authorization: `Bearer ${PROVIDER_TOKEN}` },
    body: JSON.stringify(settings),
  });
  assert.ok(response.ok, await response.text());
}

async function waitForState(keys, state) {
  const deadlineMs = Date.now() + 60_000;
  for (;;) {
    const { results } = await send('/v1/payout-lookups', { idempotency_keys: keys });
    if (results.every(({ payout }) => payout?.state === state)) return;
    assert.ok(Date.now() < deadlineMs, `Expected state=${state}: ${JSON.stringify(results)}`);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

/** Submits `count` payouts to a run, each for an account of its own, and waits until they have `state`. */
async function submitRows(payRunId, state, count) {
  const keys = Array.from({ length: count }, (_, index) => `${payRunId}-${state}-${index}`);
  const payouts = keys.map((key) => ({
    idempotency_key: key,
    account_id: `worker-of-${key}`,
    amount_minor: AMOUNT_MINOR,
    currency: 'USD',
    pay_run_id: payRunId,
    destination: { routing_number: '011000015', account_number: `${nextAccountNumber++}`, holder_name: 'Zoë Example' },
  }));
  const { results } = await send('/v1/payout-batches', { payouts });
  assert.deepEqual(results.filter(({ error }) => error), []);
  await waitForState(keys, state);
  return keys;
}

async function runWithBankSetting(name, action) {
  await configureBank({ [name]: 1 });
  try {
    return await action();
  } finally {
    await configureBank({ [name]: 0 });
  }
}

async function runWhilePaused(action) {
  for (const shard of [0, 1]) await send(`/v1/shards/${shard}/outbox/pause`, { reason: 'Review' });
  try {
    await action();
  } finally {
    for (const { shard, pause_version } of (await send('/v1/shards')).data) {
      await send(`/v1/shards/${shard}/outbox/resume`, { reason: 'Reviewed', expected_version: pause_version });
    }
  }
}

const declineRows = (payRunId, count) =>
  runWithBankSetting('decline_probability', () => submitRows(payRunId, 'declined', count));

async function cancelRun(payRunId) {
  await openPage(`pay-runs?search=${payRunId}`);
  await getButton('Cancel pay run').click();
  await submitDialog('Stop its payouts');
}

async function exportCancellationGroups() {
  const [download] = await Promise.all([page.waitForEvent('download'), getButton('Export CSV').click()]);
  const [header, ...lines] = (await readFile(await download.path(), 'utf8')).trimEnd().split('\r\n');
  await getButton('Close', dialog).click();
  const column = header.split(',').indexOf('cancellation_group');
  assert.ok(column >= 0, header);
  return lines.filter((line) => !line.startsWith('#')).map((line) => line.split(',')[column]);
}

test('signs in, and says that there is no run', async () => {
  await openPage('pay-runs');
  await signIn(OPERATOR_TOKEN);
  await page.getByText('There is no pay run yet.').waitFor();
});

test('counts a reissued wage once, in a run of two screens and in an account', async () => {
  await submitRows('january', 'paid', 29);
  const [key] = await declineRows('january', 1);
  await openPage('pay-runs?search=january&show=declined');
  await getButton('Reissue').click();
  await getButton('Pay again', dialog).click();
  await page.locator('.heading').getByText('fully paid', { exact: true }).waitFor();

  await openPage('pay-runs?search=january');
  const runSummary = 'of 31 payouts (3,000.00 USD, not counting 1 superseded)';
  await page.getByText(`Rows 1 to 25 ${runSummary}`).waitFor();
  await saveScreenshot('pay-run-reissued');
  await getButton('Next').click();
  await page.getByText(`Rows 26 to 31 ${runSummary}`).waitFor();
  await openPage(`search?search=worker-of-${key}`);
  await page.getByText('of 2 payouts (100.00 USD, not counting 1 superseded)').waitFor();
});

test('lists the reissue in the action log', async () => {
  await openPage('actions');
  const row = getRow('january-declined-0');
  await row.getByText('Reissue', { exact: true }).waitFor();
  await row.getByText('operator', { exact: true }).waitFor();
});

test('exports no cancellation group for a run that is not cancelled', async () => {
  await openPage('pay-runs?search=january');
  assert.deepEqual(await exportCancellationGroups(), Array(31).fill(''));
});

test('says that a stale Reissue dialog has sent nothing', async () => {
  const [key] = await declineRows('february', 1);
  await openPage('pay-runs?search=february');
  await getButton('Reissue').click();
  await runWithBankSetting('decline_probability', async () => {
    await waitForState([(await send(`/v1/payouts/${key}/reissue`, {})).idempotency_key], 'declined');
  });
  await getButton('Pay again', dialog).click();
  await dialog.getByRole('alert').getByText(/Nothing was sent now.* which is declined/).waitFor();
  await saveScreenshot('stale-reissue', false);
});

test("shows the API's groups after a cancellation, and offers no reissue", async () => {
  await submitRows('march', 'paid', 5);
  const [declinedKey, writtenOffKey] = await declineRows('march', 2);
  await send('/v1/payout-write-offs', { idempotency_keys: [writtenOffKey], reason: 'Paid by cheque' });
  await runWithBankSetting('lost_request_probability', () => submitRows('march', 'uncertain', 2));
  await runWhilePaused(async () => {
    await submitRows('march', 'pending', 3);
    await cancelRun('march');
    await dialog.getByText('Not every payout was stopped').waitFor();
  });
  for (const [group, count] of Object.entries({ Stopped: 3, 'Too late': 7, Undecided: 2 })) {
    await getGroupRow(group, count, dialog).waitFor();
  }
  await saveScreenshot('cancellation', false);
  await getButton('Close', dialog).click();
  await getGroupRow('Too late', 7).waitFor();
  await waitForTile('Cancelled', '3');
  await waitForTile('Written off', '1');
  await getButton('Write off', getRow(declinedKey)).waitFor();
  await getButton('Reissue').waitFor({ state: 'detached' });
  await saveScreenshot('pay-run-cancelled');

  const groups = await exportCancellationGroups();
  const countGroup = (name) => groups.filter((group) => group === name).length;
  assert.deepEqual(['stopped', 'too_late', 'undecided'].map(countGroup), [3, 7, 2]);
});

test('shows the result of a cancellation that stops everything', async () => {
  await runWhilePaused(async () => {
    await submitRows('march-bonus', 'pending', 4);
    await cancelRun('march-bonus');
    await dialog.getByText('Every payout was stopped').waitFor();
  });
  await getGroupRow('Stopped', 4, dialog).waitFor();
  await getButton('Close', dialog).click();
  await page.locator('.tile', { hasText: 'Cancelled' }).getByText('400.00 USD').waitFor();
});

test('finds runs without their exact ID', async () => {
  const listedIds = page.locator('.paged[aria-busy=false] tbody a');
  await openPage('pay-runs');
  await page.getByText('of 4 pay runs').waitFor();
  await getRow('january').getByText('3,000.00 USD').waitFor();
  await saveScreenshot('pay-runs');
  await page.getByLabel('Pay run', { exact: true }).fill('UARY');
  await getButton('Search').click();
  await page.getByText('of 2 pay runs').waitFor();
  assert.deepEqual(await listedIds.allTextContents(), ['february', 'january']);
  await listedIds.last().click();
  await waitForTile('Paid', '30');
});

test('warns that a run has no control total', async () => {
  await openPage('pay-runs?search=january');
  await page.locator('.notice', { hasText: 'The run has no control total' }).waitFor();
});

test("leads from the alarm to a rejected payout and the bank's error", async () => {
  const [key] = await runWithBankSetting('rejection_probability', async () => {
    const keys = await submitRows('may', 'pending', 1);
    await openPage('overview');
    await page.locator('.notice a[href="#/rejected"]').first().click();
    await getRow(keys[0]).getByText('422').waitFor();
    await saveScreenshot('rejected');
    await getButton('Evidence', getRow(keys[0])).click();
    await dialog.locator('dt:text("Rejected") + dd').getByText('the last alone').waitFor();
    return keys;
  });
  await runWhilePaused(() => {});
  await waitForState([key], 'paid');
  await page.getByText('The bank has rejected no pending payout.').waitFor();
});

test('does not call a payout unsent while the bank holds its request', async () => {
  await configureBank({ hold_ms: 20_000 });
  await runWithBankSetting('hold_probability', async () => {
    await submitRows('april', 'pending', 1);
    await openPage('pay-runs?search=april');
    await getButton('Evidence').click();
    await dialog.getByText(/The bank may already have the request|It may have reached the bank/).waitFor();
    await saveScreenshot('evidence-pending', false);
  });
});

test('the payday shows a held run and one that owes a wage', async () => {
  const payout = {
    idempotency_key: 'next-week-0',
    account_id: 'worker-of-next-week',
    amount_minor: AMOUNT_MINOR,
    currency: 'USD',
    pay_run_id: 'next-week',
    release_at: new Date(Date.now() + 7 * 86_400_000).toISOString(),
    destination: { routing_number: '011000015', account_number: `${nextAccountNumber++}`, holder_name: 'Zoë Example' },
  };
  await send('/v1/payout-batches', { payouts: [payout] });
  await submitRows('settled-today', 'paid', 1);
  await runWithBankSetting('decline_probability', () => submitRows('declined-today', 'declined', 1));

  await openPage('');

  await getCard('Scheduled').getByText('next-week').waitFor();
  await waitForTile('Held', '1');
  await page.getByRole('img', { name: "The day's payouts against the cut-off" }).waitFor();
  await getRow('declined-today').waitFor();
  assert.equal(await getRow('settled-today').count(), 0);
  await saveScreenshot('payday');
  await getRow('next-week').getByRole('link').click();
  await page.getByText('The run is scheduled').waitFor();
});

/** Has a client's file for the employer acme admitted, and submits its first `submittedCount` rows. */
async function submitFile(payRunId, rowCount, submittedCount) {
  const sendAsClient = (path, body) => send(path, body, CLIENT_TOKEN);
  const payouts = Array.from({ length: rowCount }, () => ({
    idempotency_key: `${payRunId}-${nextAccountNumber}`,
    account_id: `worker-${nextAccountNumber}`,
    amount_minor: AMOUNT_MINOR,
    currency: 'USD',
    pay_run_id: payRunId,
    destination: { routing_number: '011000015', account_number: `${nextAccountNumber++}`, holder_name: 'Zoë Example' },
  }));
  const { pay_file_id } = await sendAsClient('/v1/pay-files', { pay_run_id: payRunId, add_rows: true });
  await sendAsClient(`/v1/pay-files/${pay_file_id}/rows`, { first_row_index: 0, payouts });
  await sendAsClient(`/v1/pay-files/${pay_file_id}/seal`, { row_count: rowCount });
  await sendAsClient('/v1/payout-batches', { payouts: payouts.slice(0, submittedCount) });
  return payouts.map((payout) => payout.idempotency_key);
}

test('an approver approves only the rows that the dialog has shown', async () => {
  await send('/v1/employers/acme', { expected_version: 0, approval_thresholds: [] });
  const [firstKey] = await submitFile('bonus', 30, 29);
  await getButton('Sign out').click();
  await signIn(APPROVER_TOKEN);
  await openPage('');
  await getButton('Review', getRow('bonus')).click();
  await getButton('Next', dialog).click();
  await dialog.getByText('Rows 26 to 30 of 30 rows').waitFor();
  await saveScreenshot('review', false);
  assert.deepEqual(await page.locator('nav a').allTextContents(), ['Payday', 'Pay runs']);

  await submitFile('bonus', 1, 1);
  await submitDialog('Approve');
  await dialog.getByText('The digest is not that of the held rows').waitFor();
  await getButton('Cancel', dialog).click();
  await getRow('bonus').getByText('31', { exact: true }).waitFor();
  await getButton('Review', getRow('bonus')).click();
  await submitDialog('Approve');
  await page.getByText('No run awaits an approval.').waitFor();
  await getCard('Not fully paid').getByText('1 row not submitted').waitFor();

  await getButton('Sign out').click();
  await signIn(OPERATOR_TOKEN);
  await waitForState([`e7q2xk9-acme.${firstKey}`], 'paid');
  await openPage(`search?search=e7q2xk9-acme.${firstKey}`);
  await getButton('Evidence').click();
  const events = dialog.getByLabel('History').getByRole('listitem');
  await events.last().waitFor();
  assert.match((await events.allTextContents()).join('|'), /^Created by clerk.*\|Approved by boss.*\|Released.*\|Paid.* UTC$/);
  await saveScreenshot('history', false);
});

test('says that a switchover pins the primary', async () => {
  await openPage('overview');
  await getButton('Switch over').first().click();
  await dialog.getByText('A new primary outside east is pinned').waitFor();
});

test('keeps the token through a failed request during a reload', async () => {
  await page.route('**/v1/credential', (route) => route.abort());
  await page.reload();
  await page.getByText('The console keeps trying.').waitFor();
  await page.reload();
  await page.unrouteAll({ behavior: 'wait' });
  await getButton('Pause all').waitFor();
});

test('says why it signs out when the token is refused', async () => {
  await page.evaluate(() => sessionStorage.setItem('payoutdb-token', 'revoked'));
  await page.getByText('the router no longer accepts your token').waitFor();
  await page.getByLabel('Operator, auditor or approver token').waitFor();
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
