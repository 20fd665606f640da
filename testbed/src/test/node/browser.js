// The headless Chromium of the console's tests. Screenshots go to testbed/target/console.

import { after } from 'node:test';
import { chromium } from 'playwright-core';

const { CHROMIUM, PAYOUTDB_URL, TRUSTED_KEY_SHA256 } = process.env;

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
  await tab.getByLabel('Operator or auditor token').fill(token);
  await getButton('Sign in', tab).click();
}

export async function submitDialog(label, tab = page) {
  await tab.getByRole('dialog').getByLabel('Reason').fill('Bank case 4711');
  await getButton(label, tab.getByRole('dialog')).click();
}
