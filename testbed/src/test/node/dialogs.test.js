// What the console's dialogs and lists say while others change the cluster that ConsoleDialogsIT.java runs.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { defects, dialog, getButton, getGroupRow, openPage, page, send, signIn, submitDialog } from './browser.js';

const { OPERATOR_TOKEN } = process.env;

async function submitPayout(key, fields = {}) {
  const destination = { routing_number: '011000015', account_number: '123456', holder_name: 'Zoë Example' };
  const payout = { idempotency_key: key, account_id: 'worker', amount_minor: 100, currency: 'USD', destination };
  await send('/v1/payouts', { ...payout, split: key, ...fields });
}

/** The second reply is to a request that began after this call, and the third request follows its rendering. */
async function waitForPolls(pattern) {
  for (let poll = 0; poll < 3; poll++) await page.waitForResponse(pattern);
}

test('says that a token has stray characters', async () => {
  await openPage('overview');
  await signIn(`“${OPERATOR_TOKEN}”`);
  await page.getByText('quotation marks').waitFor();
});

test('signs in', async () => {
  await signIn(OPERATOR_TOKEN);
  await getButton('Pause all').waitFor();
});

test('shows a second pause, and the present count, before it resumes', async () => {
  await getButton('Pause all').click();
  await submitDialog('Pause');
  await send('/v1/shards/0/outbox/pause', { reason: 'Suspected fraud' });
  await waitForPolls('**/v1/health');

  await getButton('Resume all').click();
  await dialog.getByText('Suspected fraud').waitFor();
  await dialog.getByText('Bank case 4711').waitFor();
  await submitPayout('held-0');
  await dialog.getByText('now 1 payout').waitFor();
});

test('pauses a paused shard again, so that an open dialog cannot undo it', async () => {
  await openPage('overview');
  const before = await send('/v1/shards');
  await getButton('Pause all').click();
  await submitDialog('Pause');
  await dialog.waitFor({ state: 'detached' });
  const after = await send('/v1/shards');
  for (const shard of [0, 1]) assert.ok(after.data[shard].pause_version > before.data[shard].pause_version);
});

test('keeps the focus on one payout when the list changes', async () => {
  await submitPayout('held-1');
  await openPage('search?search=worker');
  const getRow = (key) => page.locator('tbody tr', { hasText: key });
  await getButton('Stop', getRow('held-1')).focus();
  await submitPayout('held-2');
  await getRow('held-2').waitFor();
  assert.match(await page.evaluate(() => document.activeElement.closest('tr').textContent), /held-1/);
});

test('counts as cancelled only the rows that a corrected file must pay', async () => {
  for (const key of ['cheque', 'leaver', 'stopped']) await submitPayout(key, { pay_run_id: 'mixed-run' });
  await send('/v1/payout-cancellations', { idempotency_keys: ['cheque', 'leaver'], reason: 'Not this way' });
  await send('/v1/payout-write-offs', { idempotency_keys: ['cheque'], reason: 'Paid by cheque' });
  await openPage('pay-runs?search=mixed-run');
  await getButton('Cancel pay run').click();
  await submitDialog('Stop its payouts');
  for (const group of ['Stopped', 'Too late', 'Cancelled earlier']) await getGroupRow(group, 1, dialog).waitFor();
  await getButton('Close', dialog).click();
  await getGroupRow('Too late', 1).waitFor();
});

test("reports for which payouts a run's cancellation was too late", async () => {
  await openPage('pay-runs?search=uncertain-run');
  await getButton('Cancel pay run').click();
  await dialog.getByText('too late for 0 rows. The bank may also have 3 payouts').waitFor();
  await page.keyboard.press('Escape');

  const destination = { routing_number: '011000015', account_number: '654321', holder_name: 'Zoë Example' };
  await submitPayout('late', { pay_run_id: 'late-run', account_id: 'late-worker', destination });
  await openPage('pay-runs?search=late-run');
  await getButton('Cancel pay run').click();
  await dialog.getByText('too late for 0 rows').waitFor();
  for (const { shard, pause_version } of (await send('/v1/shards')).data) {
    await send(`/v1/shards/${shard}/outbox/resume`, { reason: 'Cleared', expected_version: pause_version });
  }
  await dialog.getByText('too late for 1 row').waitFor();
  await submitDialog('Stop its payouts');
  await getGroupRow('Stopped', 0, dialog).waitFor();
  await getGroupRow('Too late', 1, dialog).waitFor();
  await getButton('Close', dialog).click();
  await getGroupRow('Too late', 1).waitFor();
});

test('lists the declarations of sites', async () => {
  const { version } = await send('/v1/sites/central/declare-lost', { reason: 'Flooded basement' });
  await send('/v1/sites/central/declare-restored', { reason: 'Dry again', expected_version: version });
  await openPage('actions');
  await page.locator('tr', { hasText: 'Flooded basement' }).getByText('site central').waitFor();
  await page.locator('tr', { hasText: 'Dry again' }).getByText('Declare restored').waitFor();
});

test("promises no payment that a pause prevents, and no end while a shard's ledger is missing", async () => {
  const { epoch } = await send('/v1/shards/0');
  const { ledger_id } = await send('/v1/shards/0/failover', { reason: 'Drill', expected_epoch: epoch });
  await send('/v1/shards/0/outbox/pause', { reason: 'Review' });
  await openPage(`incidents/${ledger_id}`);
  await page.getByText('The outbox is paused on shard 0').waitFor();
  await getButton('Sign off').click();
  await dialog.getByText('A pause still holds shard 0 afterwards').waitFor();

  await page.route('**/v1/gap-ledgers?*', async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), unavailable_shards: [1] } });
  });
  await submitDialog('Sign off');
  await page.locator('.notice', { hasText: 'The ledgers of shard 1 are missing' }).waitFor();
  await page.unrouteAll({ behavior: 'wait' });
});

/** Makes the page see each reply to `pattern` as `transform` changes it. */
async function transformReplies(pattern, transform) {
  await page.route(pattern, async (route) => route.fulfill({ json: transform(await (await route.fetch()).json()) }));
}

test('offers to repeat a cancellation that left rows undecided', async () => {
  await transformReplies(/\/v1\/pay-runs\/late-run(\?|$)/, (run) => ({ ...run, undecided_count: 1 }));
  await openPage('pay-runs?search=late-run');
  await getButton('Repeat cancellation').click();
  await submitDialog('Stop its payouts');
  await getGroupRow('Stopped', 0, dialog).waitFor();
  await page.unrouteAll({ behavior: 'wait' });
});

test('names the failed payouts that an incident leaves owed', async () => {
  const totals = [{ state: 'cancelled', status: 'uncertain', currency: 'USD', count: 5, amount: '5.00', amount_minor: 500 }];
  await transformReplies(/\/v1\/health(\?|$)/, (health) => ({ ...health, owed: { ...health.owed, count: 5, totals } }));
  await transformReplies('**/v1/gap-ledgers?*', (list) => ({ ...list, data: list.data.map((ledger) => ({ ...ledger, totals })) }));
  await openPage(`incidents/${(await send('/v1/gap-ledgers')).data[0].id}`);
  await page.locator('.notice', { hasText: 'Review 5 failed payouts still owed' }).waitFor();
  await page.unrouteAll({ behavior: 'wait' });
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
