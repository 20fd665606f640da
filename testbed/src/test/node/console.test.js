// Follows the incident that IncidentCases.java stages, from the alert to sign-off, in headless Chromium.

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';
import { defects, dialog, getButton, page, saveScreenshot, signIn, submitDialog, waitForTile } from './browser.js';

const { PAYOUTDB_URL, CLIENT_TOKEN, AUDITOR_TOKEN, OPERATOR_TOKEN } = process.env;
const MARKUP_KEY = '<img src=x onerror=alert(1)>';

const entryRows = page.locator('.paged[aria-busy=false] tbody tr');

async function search(text) {
  await page.getByLabel('Key or account').fill(text);
  await getButton('Search').click();
  await entryRows.first().waitFor();
}

test('refuses unknown and client tokens', async () => {
  await page.goto(`${PAYOUTDB_URL}/console`);
  await signIn('unknown');
  await page.getByText('This token is unknown or revoked.').waitFor();
  await signIn(CLIENT_TOKEN);
  await page.getByText('This is a client token.').waitFor();
  await saveScreenshot('sign-in');
});

test('shows an auditor the incident without its actions', async () => {
  await signIn(AUDITOR_TOKEN);
  await page.getByRole('link', { name: 'Open incident' }).first().click();
  await entryRows.first().waitFor();
  assert.equal(await getButton('Sign off').isDisabled(), true);
  await page.getByLabel('Bank state').selectOption('uncertain');
  await entryRows.first().waitFor();
  assert.equal(await getButton('Resolve').count(), 0);
  await getButton('Sign out').click();
});

test('leads from the alert to what was lost, paid and uncertain', async () => {
  await signIn(OPERATOR_TOKEN);
  await page.getByRole('link', { name: 'Overview' }).click();
  await page.getByText('Shards 0,1: Payments wait for a sign-off.').waitFor();
  await waitForTile('Shards serving', '0 of 2');
  await saveScreenshot('overview');

  await page.getByRole('link', { name: 'Open incident' }).first().click();
  await waitForTile('In the gap', '1,726');
  await waitForTile('Paid', '1,240');
  await waitForTile('To be sent', '300');
  await waitForTile('To be resubmitted', '180');
  await waitForTile('Uncertain', '6');
  await page.locator('.tile').getByText('350,000 JPY').first().waitFor();
  await page.locator('.tile').getByText('10,187.85 USD').waitFor();
  await entryRows.first().waitFor();
  await saveScreenshot('incident');
  await saveScreenshot('incident-first-screen', false);
});

test('pages through the entries', async () => {
  const firstKey = await entryRows.first().locator('td').first().textContent();
  for (let screen = 0; screen < 5; screen++) await getButton('Next').click();
  await page.getByText('Rows 126 to 150').waitFor();
  assert.equal(await entryRows.count(), 25);
  assert.notEqual(await entryRows.first().locator('td').first().textContent(), firstKey);
});

test("searches by key and by account, and keeps users' text as text", async () => {
  for (const text of [MARKUP_KEY, '=HYPERLINK("x")']) {
    await search(text);
    assert.deepEqual(await entryRows.locator('td:first-child').allTextContents(), [MARKUP_KEY]);
  }
  await getButton('Evidence').click();
  await dialog.getByText("rebuilt from the bank's receipt").waitFor();
  assert.equal(await page.locator('main img, dialog img').count(), 0);
  await saveScreenshot('evidence', false);
  await getButton('Close').click();
  await search('');
});

test('exports every entry, with no cell that a spreadsheet would run', async () => {
  const [download] = await Promise.all([page.waitForEvent('download'), getButton('Export CSV').click()]);
  const text = await readFile(await download.path(), 'utf8');
  const lines = text.trimEnd().split('\r\n');
  assert.equal(new Set(lines.filter((line) => !line.startsWith('#'))).size, 1 + 1726);
  assert.ok(lines.at(-2).startsWith('#count,"1726"'));
  const digest = createHash('sha256')
    .update(text.slice(0, text.lastIndexOf('#sha256')))
    .digest('hex');
  await dialog.getByText(digest).waitFor();
  await saveScreenshot('export', false);
  assert.ok(
    lines.some((line) => line.startsWith(`"'${MARKUP_KEY}","'=HYPERLINK(""x"")",1.00,USD,reconstructed,paid,`)),
  );
  await getButton('Close').click();
});

test('resolves an uncertain payout', async () => {
  await getButton('Show them', page.locator('.notice', { hasText: 'Ask the bank about 6 uncertain payouts' })).click();
  await getButton('Resolve').first().click();
  await dialog.getByLabel('What the bank confirmed').selectOption('cancelled');
  await dialog.getByLabel("The bank's confirmation").fill('Case 2291');
  await dialog.getByLabel('Reason').fill('The bank never received it');
  await saveScreenshot('resolve', false);
  await getButton('Resolve', dialog).click();
  await page.getByText('Rows 1 to 5 of 5 payouts').waitFor();
  await waitForTile('Declined or cancelled', '1');
  await waitForTile('Uncertain', '5');
});

test('does not record an unsent payout as paid without a confirmation', async () => {
  await getButton('Show them', page.locator('.notice', { hasText: 'Resubmit 180 unresolved payouts' })).click();
  await getButton('Resolve').first().click();
  await dialog.getByLabel('What the bank confirmed').selectOption('paid');
  await dialog.getByLabel("The bank's confirmation").fill('Case 2292');
  await submitDialog('Resolve');
  await dialog.getByRole('alert').getByText('It was never sent').waitFor();
  await getButton('Cancel', dialog).click();
});

test('offers no sign-off for a blocked ledger, and explains its blockers', async () => {
  // The cluster has no contradiction and no open forced ledger, so the replies are altered to have both.
  let isForced = true;
  await page.route('**/v1/gap-ledgers?*', async (route) => {
    const json = await (await route.fetch()).json();
    for (const ledger of json.data.filter(({ signed_off }) => !signed_off)) {
      ledger.sign_off_blockers = [isForced ? 'Settle with withhold_keys.' : 'Sources contradict each other.'];
      ledger.sign_off_blocker_codes = [isForced ? 'receipt_keys_unknown' : 'contradictions_open'];
      if (isForced) ledger.forced = { fence_confirmed_by: null, withheld_accounts: [MARKUP_KEY] };
      ledger.contradiction_count = 1;
      ledger.contradictions = [{ idempotency_key: MARKUP_KEY, source: 'provider', explanation: 'Two receipts.' }];
    }
    await route.fulfill({ json });
  });
  await page.getByText('Review 2 contradictions').waitFor();
  await getButton('Withhold keys', page.locator('.notice', { hasText: 'Identify the invalid receipts' })).waitFor();
  await page.locator('.notice', { hasText: 'Review 2 withheld accounts' }).getByText(MARKUP_KEY).first().waitFor();
  assert.equal(await getButton('Sign off').count(), 0);

  await getButton('Confirm fence').click();
  await dialog.getByLabel('Reason').fill('The gateways are stopped');
  await getButton('Confirm fence', dialog).click();
  await dialog.getByRole('alert').getByText('Only the ledger of a forced failover').waitFor();
  await getButton('Cancel').click();

  await getButton('Settle').click();
  await dialog.getByText(MARKUP_KEY).first().waitFor();
  await dialog.getByLabel('Reason').fill('Reviewed');
  await getButton('Settle', dialog).click();
  await dialog.getByRole('alert').getByText('Enter the keys to withhold').waitFor();
  await dialog.getByLabel('No key needs to be withheld').check();
  await saveScreenshot('contradictions', false);
  const request = page.waitForRequest('**/settle-contradictions');
  await getButton('Settle', dialog).click();
  assert.deepEqual((await request).postDataJSON().withhold_keys, []);
  await dialog.getByRole('alert').getByText('Only the ledger of a forced failover takes withhold_keys').waitFor();
  await getButton('Cancel').click();

  isForced = false;
  await getButton('Confirm fence').waitFor({ state: 'detached' });
  await getButton('Settle').click();
  assert.equal(await dialog.getByLabel('Keys to withhold').count(), 0);
  await dialog.getByLabel('Reason').fill('Reviewed');
  await getButton('Settle', dialog).click();
  await dialog.waitFor({ state: 'detached' });
  await page.unrouteAll({ behavior: 'wait' });
});

test('signs off, and sees the unsent payouts reach the bank', async () => {
  await getButton('Sign off').click();
  await dialog.getByLabel('Reason').fill('Totals match <b>the payroll</b>');
  await getButton('Sign off', dialog).click();
  await page.locator('.heading').getByText('signed off').waitFor();
  await waitForTile('Paid', '1,540');
  await saveScreenshot('incident-signed-off');
  await getButton('Details').first().click();
  await dialog.locator('dt:text("At sign-off") + dd').getByText('recovered and pending').waitFor();
  await saveScreenshot('ledger', false);
  await getButton('Close').click();

  await page.getByRole('link', { name: 'Action log' }).click();
  await page.getByText('Totals match <b>the payroll</b>').first().waitFor();
  await saveScreenshot('actions');
  await page.getByRole('link', { name: 'Uncertain' }).click();
  // Until the hashchange event, entryRows matches the rows of the previous page.
  await page.locator('nav a[aria-current=page]', { hasText: 'Uncertain' }).waitFor();
  await entryRows.first().waitFor();
  assert.equal(await entryRows.count(), 5);
  await page.getByRole('link', { name: 'Incidents' }).click();
  await page.getByRole('link', { name: 'Forced failover of shard 1' }).waitFor();
  await saveScreenshot('incidents');
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
