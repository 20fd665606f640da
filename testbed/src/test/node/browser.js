// The headless Chromium of the console's tests. Screenshots go to testbed/target/console.

import assert from 'node:assert/strict';
import { after } from 'node:test';
import { chromium } from 'playwright-core';

const { CHROMIUM, OPERATOR_TOKEN, PAYOUTDB_URL, TRUSTED_KEY_SHA256 } = process.env;

const browser = await chromium.launch({
  executablePath: CHROMIUM,
  args: [
    '--disable-gpu',
    '--disable-quic',
    '--disable-background-networking',
    '--disable-component-update',
    '--disable-sync',
    ...(TRUSTED_KEY_SHA256 ? [`--ignore-certificate-errors-spki-list=${TRUSTED_KEY_SHA256}`] : []),
  ],
});
after(() => browser.close());

const context = await browser.newContext({ viewport: { width: 1360, height: 900 } });
context.setDefaultTimeout(Number(process.env.BROWSER_TIMEOUT_MS ?? 30_000));
export const page = await context.newPage();
export const defects = [];
page.on('pageerror', (error) => defects.push(error.stack));
page.on('dialog', (dialog) => defects.push(`A script opened a dialog: ${dialog.message()}`));
page.on(
  'console',
  (message) => /Content Security Policy|TrustedHTML/.test(message.text()) && defects.push(message.text()),
);
page.on(
  'request',
  (request) => request.url().includes(PAYOUTDB_URL) || defects.push(`Outside request: ${request.url()}`),
);

export const dialog = page.getByRole('dialog');
export const getButton = (name, scope = page) => scope.getByRole('button', { name, exact: true });
export const saveScreenshot = (name, fullPage = true) =>
  page.screenshot({ path: `../../../target/console/${name}.png`, fullPage });

export async function signIn(token, tab = page) {
  await tab.getByLabel('Operator, auditor or approver token').fill(token);
  await getButton('Sign in', tab).click();
}

export async function submitDialog(label, tab = page) {
  await tab.getByRole('dialog').getByLabel('Reason').fill('Bank case 4711');
  await getButton(label, tab.getByRole('dialog')).click();
}

export async function openPage(path) {
  await page.keyboard.press('Escape');
  await page.goto(`${PAYOUTDB_URL}/console#/${path}`);
}

export function waitForTile(label, value) {
  const tile = page.locator('.tile').filter({ has: page.getByText(label, { exact: true }) });
  return tile.locator('.value').getByText(value, { exact: true }).waitFor();
}

/** Locates the row of a cancellation's result that counts `count` rows in `group`. */
export const getGroupRow = (group, count, scope = page) =>
  scope
    .locator('tr', { has: page.locator('th').getByText(group, { exact: true }) })
    .getByText(`${count}`, { exact: true });

/** Sends a request as another operator would, outside the browser. */
export async function send(path, body, token = OPERATOR_TOKEN) {
  const response = await fetch(PAYOUTDB_URL + path, {
    method: body ? 'POST' : 'GET',
    headers: { Authorization: `Bearer ${token}` },
    body: body && JSON.stringify(body),
  });
  const text = await response.text();
  assert.ok(response.ok, `${path}: ${response.status} ${text}`);
  return JSON.parse(text);
}
