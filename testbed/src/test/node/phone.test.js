// Handles the incident that ConsolePhoneIT.java stages, over TLS and on a screen that is 390 px wide.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { defects, dialog, getButton, getGroupRow, page, saveScreenshot, signIn, submitDialog } from './browser.js';

const { PAYOUTDB_URL, OTHER_ROUTER_URL, OPERATOR_TOKEN, ROUTER_PID, PROVIDER_URL, PROVIDER_TOKEN } = process.env;
const LONG_KEY = 'k'.repeat(255);

const rows = page.locator('.paged[aria-busy=false] tbody tr');
const openPage = (name) => page.locator('nav').getByRole('link', { name }).click();

await page.setViewportSize({ width: 390, height: 844 });

/** Asserts that no text or control lies beside the screen. Only a matrix may scroll sideways. */
async function checkScreen(name) {
  await saveScreenshot(`phone-${name}`, (await dialog.count()) === 0);
  const clipped = await page
    .locator('body :not(.matrix, .matrix *, svg *, option)')
    .evaluateAll((elements) =>
      elements
        .filter(
          (element) => element.getBoundingClientRect().left < 0 || element.getBoundingClientRect().right > innerWidth,
        )
        .map((element) => element.outerHTML.slice(0, 100)),
    );
  assert.deepEqual(clipped, []);
}

async function post(url, token, body) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(url, { method: 'POST', headers, body: JSON.stringify(body) });
  assert.ok(response.ok, await response.text());
}

/** Acts as a client or a second operator. */
const postToOtherRouter = (path, body) => post(OTHER_ROUTER_URL + path, OPERATOR_TOKEN, body);

function createPayout(key, fields = {}) {
  const destination = { routing_number: '011000015', account_number: '987654321012', holder_name: 'Test Holder' };
  return { idempotency_key: key, account_id: key, amount_minor: 1000, currency: 'USD', destination, ...fields };
}

async function search(text) {
  await page.getByRole('searchbox').fill(text);
  await getButton('Search').click();
}

test("leads from the router's root to the incident", async () => {
  await page.goto(PAYOUTDB_URL);
  await signIn(OPERATOR_TOKEN);
  await page.getByText('Shards 0,1: Payments wait for a sign-off.').waitFor();
  await page.getByRole('link', { name: 'Open incident' }).waitFor();
  await checkScreen('payday');
  await openPage('Overview');
  await checkScreen('overview');
  await page.goto(`${PAYOUTDB_URL}/console#/incidents/incident-s1-e2`);
  await page.getByText('Rows 1 to 25 of 61 payouts').waitFor();
  await getButton('Affected pay runs').click();
  await dialog.getByRole('link', { name: 'january' }).click();
  await page.getByText('fully paid', { exact: true }).waitFor();
  await page.goBack();
});

test('searches only the entries that match the filters, and exports those', async () => {
  await search(' worker ');
  await page.getByText('Rows 1 to 1 of 1 payout (2,500.00 USD)').waitFor();
  await page.reload();
  await rows.getByText(LONG_KEY).waitFor();
  assert.equal(await rows.count(), 1);
  await checkScreen('incident');
  const [download] = await Promise.all([page.waitForEvent('download'), getButton('Export CSV').click()]);
  assert.match((await (await download.createReadStream()).toArray()).join(''), /#count,"1"/);
  await getButton('Close').click();
  await page.getByLabel('Bank state').selectOption('paid');
  await page.getByText('No entry that matches the filters').waitFor();
});

test('says that an action may have taken effect, and cannot be cancelled while it is sent', async () => {
  let abortRequest;
  const requested = new Promise((resolve) => (abortRequest = resolve));
  await page.route('**/sign-off', (route) => requested.then(() => route.abort()));
  await getButton('Sign off').click();
  await submitDialog('Sign off');
  assert.equal(await getButton('Cancel', dialog).isDisabled(), true);
  await page.keyboard.press('Escape');
  abortRequest();
  await dialog.getByText(/The router did not answer.*may have taken effect/).waitFor();
  await checkScreen('sign-off');
  await page.unrouteAll({ behavior: 'wait' });
  await submitDialog('Sign off');
  await page.locator('.heading').getByText('signed off').waitFor();
});

test('resolves an uncertain payout', async () => {
  await openPage('Uncertain');
  await getButton('Resolve').click();
  await dialog.getByLabel('What the bank confirmed').selectOption('cancelled');
  await dialog.getByLabel("The bank's confirmation").fill('Case 2291');
  await checkScreen('resolve');
  await submitDialog('Resolve');
  await page.getByText('No payout is uncertain.').waitFor();
});

test('pauses, and does not resume past a pause that it has not shown', async () => {
  await openPage('Overview');
  await getButton('Pause all').click();
  await submitDialog('Pause');
  await page.getByText('Shards 0,1: An operator has paused').waitFor();
  await getButton('Resume all').click();
  for (const shard of [0, 1]) await postToOtherRouter(`/v1/shards/${shard}/outbox/pause`, { reason: 'Wrong file' });
  await submitDialog('Resume');
  await dialog.getByText('this changed after the dialog opened').waitFor();
  await getButton('Cancel', dialog).click();
});

test('reissues the cancelled payout', async () => {
  await openPage('Owed');
  await getButton('Reissue').click();
  await getButton('Pay again', dialog).click();
  await rows.filter({ hasText: 'pending' }).getByText('2,500.00 USD').waitFor();
  await checkScreen('owed');
});

test('stops one payout of a pay run, and then the rest', async () => {
  for (const key of ['wrong-0', 'wrong-1', 'wrong-2']) {
    await postToOtherRouter('/v1/payouts', createPayout(key, { pay_run_id: 'wrong-file', split: key }));
  }
  await openPage('Pay runs');
  await search('wrong-file');
  await getButton('Stop').first().click();
  await submitDialog('Stop it');
  await page.getByText('3 payouts, 1 withdrawn').waitFor();
  await getButton('Cancel pay run').click();
  await submitDialog('Stop its payouts');
  await getGroupRow('Cancelled earlier', 1, dialog).waitFor();
  await getButton('Close', dialog).click();
  await page.getByText('3 payouts, 3 withdrawn').waitFor();
  await checkScreen('pay-run');
});

test('refreshes an open table', async () => {
  await postToOtherRouter('/v1/payouts', createPayout('held'));
  await openPage('Search');
  await search('..');
  await page.getByText('No payout has this key.').waitFor();
  await search('held ');
  await rows.getByText('pending').waitFor();

  const otherTab = await page.context().newPage();
  await otherTab.goto(`${PAYOUTDB_URL}/console#/overview`);
  await signIn(OPERATOR_TOKEN, otherTab);
  await getButton('Resume all', otherTab).click();
  await submitDialog('Resume', otherTab);
  await rows.getByText('paid', { exact: true }).waitFor();
  await otherTab.close();
});

test('leads from the alarms to a conflicting and an unexplained receipt', async () => {
  const payouts = [createPayout('held', { amount_minor: 999 }), createPayout('sent-by-hand')];
  await post(`${PROVIDER_URL}/v1/submissions`, PROVIDER_TOKEN, { payouts });
  await openPage('Overview');
  await page.locator('.notice', { hasText: 'no payout explains' }).getByRole('link').click({ timeout: 60_000 });
  await getButton('Settle conflict').waitFor({ timeout: 60_000 });
  await rows.getByText('sent-by-hand').first().waitFor();
  await checkScreen('receipts');
  await getButton('Accept').click();
  await submitDialog('Accept');
  await page.getByText('No unexplained receipt awaits a review.').waitFor();
  await getButton('Settle conflict').click();
  await dialog.getByLabel("The bank's confirmation").fill('Recalled');
  await checkScreen('conflict');
  await submitDialog('Settle');
  await page.getByText('No receipt contradicts a payout.').waitFor();
});

test('switches a shard over', async () => {
  await openPage('Overview');
  await getButton('Switch over').first().click();
  await checkScreen('switchover');
  const target = await dialog.getByLabel('New primary').inputValue();
  await submitDialog('Switch over');
  await page.locator('.node.primary', { hasText: target }).waitFor();
});

test('lists the processes, and filters the action log', async () => {
  await openPage('Cluster');
  await getButton('Declare lost').first().waitFor();
  await checkScreen('cluster');
  await openPage('Action log');
  await search('wrong FILE');
  await page.getByText('Rows 1 to 2 of 2 actions').waitFor();
  await checkScreen('actions');
});

test('marks the page as out of date while its router hangs, and links to the other one', async () => {
  await openPage('Overview');
  const banner = page.getByText('This page is out of date');
  process.kill(Number(ROUTER_PID), 'SIGSTOP');
  try {
    await banner.waitFor();
    assert.match(await banner.textContent(), /has not answered for \d\.\d s/);
    assert.equal(await banner.getByRole('link').getAttribute('href'), `${OTHER_ROUTER_URL}/console#/overview`);
    await checkScreen('out-of-date');
  } finally {
    process.kill(Number(ROUTER_PID), 'SIGCONT');
  }
  await banner.waitFor({ state: 'detached' });
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
