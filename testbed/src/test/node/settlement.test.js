// Settles the forced failover that ConsoleSettlementIT.java stages, in headless Chromium.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { defects, dialog, getButton, page, saveScreenshot, signIn, submitDialog } from './browser.js';

const { PAYOUTDB_URL, OPERATOR_TOKEN } = process.env;

const keysField = dialog.getByLabel('Keys to withhold');
const noKeysField = dialog.getByLabel('No key needs to be withheld');

async function expectRefusal(message) {
  await submitDialog('Settle');
  await dialog.getByRole('alert').getByText(message).waitFor();
}

test('confirms the fence, and shows the contradictions of the receipts', async () => {
  await page.goto(`${PAYOUTDB_URL}/console`);
  await signIn(OPERATOR_TOKEN);
  await page.getByRole('link', { name: 'Open incident' }).first().click();
  await getButton('Confirm fence').click();
  await submitDialog('Confirm fence');
  await page.getByText('Review 2 contradictions').waitFor();
  await page.getByText('Review 2 withheld accounts').waitFor();
  await page.getByText('Review 3 waived sources').waitFor();
  await saveScreenshot('forced-incident');
});

test('refuses keys while the ledgers of a shard are missing', async () => {
  await page.route('**/v1/gap-ledgers?*', async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), unavailable_shards: [1] } });
  });
  // The first reply may precede the route. The third poll starts after the second reply is stored.
  for (let poll = 0; poll < 3; poll++) await page.waitForResponse('**/v1/gap-ledgers?*');
  await getButton('Settle').click();
  await keysField.fill('first-0');
  await expectRefusal('The keys would not reach the unavailable shard 1');
  await getButton('Cancel').click();
  await page.unrouteAll({ behavior: 'wait' });
  for (let poll = 0; poll < 2; poll++) await page.waitForResponse('**/v1/gap-ledgers?*');
});

test('releases an account only with a valid statement about keys', async () => {
  await getButton('Settle').click();
  await dialog.getByLabel('Release the account released-account').check();
  await expectRefusal('Enter the keys to withhold');
  await keysField.fill('k'.repeat(256));
  await expectRefusal('255');
  await noKeysField.check();
  await expectRefusal('Remove the keys');
  await noKeysField.uncheck();
  await keysField.fill('first-0\n\n first-1 \n');
  await saveScreenshot('settlement', false);
  await submitDialog('Settle');
  await page.getByText('Review 1 withheld account').waitFor();
});

test('signs off, and can still withhold a key', async () => {
  await page.getByText('Sign off 2 ledgers').waitFor();
  await getButton('Sign off').click();
  await submitDialog('Sign off');
  await page.locator('.heading').getByText('signed off').waitFor();
  await getButton('Release accounts').click();
  await expectRefusal('Select an account to release');
  await keysField.fill('after-sign-off');
  await submitDialog('Settle');
  await dialog.waitFor({ state: 'detached' });
});

test('cancels a lost pay run, and only then resumes', async () => {
  await page.getByText('Repeat the lost orders').waitFor();
  await getButton('Cancel a pay run').click();
  await dialog.getByLabel('Pay run ID').fill('lost-run');
  await submitDialog('Stop its payouts');
  await page.waitForURL(/pay-runs\?search=lost-run/);
  await page.goBack();
  await getButton('Resume').first().click();
  await dialog.getByText('until the lost orders are repeated').first().waitFor();
  await submitDialog('Resume');
  await page.getByText('Repeat the lost orders').waitFor({ state: 'detached' });
});

test('lists the keys and the account in the action log', async () => {
  await page.getByRole('link', { name: 'Action log' }).click();
  await page.getByText('Withheld keys: after-sign-off').first().waitFor();
  assert.equal(await page.getByText('Released accounts: released-account').count(), 1);
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
