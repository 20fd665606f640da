// Reviews the payouts that ConsoleSalvageIT.java has a returned region salvage.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { defects, dialog, getButton, openPage, page, saveScreenshot, signIn, submitDialog } from './browser.js';

const step = page.locator('.notice', { hasText: 'Pay or dismiss 12 salvaged payouts' });

test('leads from the alarm to the incident', async () => {
  await openPage('');
  await signIn(process.env.OPERATOR_TOKEN);
  await page.locator('.notice', { hasText: 'ledger salvage' }).getByRole('link', { name: 'Open incident' }).first().click();
  await step.waitFor();
  await saveScreenshot('salvage-incident');
});

test("names the waived witnesses and the salvage's sources", async () => {
  await getButton('Details').first().click();
  await dialog.locator('dt:text("Waived") + dd').getByText('witness-0-east-0').first().waitFor();
  await dialog.locator('dt:text("Salvaged") + dd').getByText('Still missing').waitFor();
  await saveScreenshot('salvage-ledger', false);
  await getButton('Close', dialog).click();
});

test('lists the salvaged payouts, and dismisses them', async () => {
  await getButton('Show them', step).click();
  await dialog.getByText('Rows 1 to 12 of 12 payouts').waitFor();
  assert.equal(await dialog.locator('tbody').getByText('payable', { exact: true }).count(), 12);
  await saveScreenshot('salvage-list', false);
  await getButton('Dismiss them').click();
  await submitDialog('Dismiss');
  await step.waitFor({ state: 'detached' });
  await getButton('Salvaged payouts').click();
  await dialog.getByText('Rows 1 to 12 of 12 payouts').waitFor();
  assert.equal(await dialog.locator('tbody').getByText('dismissed', { exact: true }).count(), 12);
});

test('had no script error, policy violation or outside request', () => assert.deepEqual(defects, []));
