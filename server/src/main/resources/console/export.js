// Downloads payouts as CSV or JSON Lines. Each page becomes a Blob, which the browser may keep on disk.

import { createCloseButton, openDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount, formatDecimal } from './format.js';

const BYTE_ORDER_MARK = '\uFEFF';

/** Quotes text. An apostrophe keeps a spreadsheet from reading it as a formula, a number or a date. */
function quoteText(text) {
  const value = text ?? '';
  return `"${/^\s*[=+\-@\d.'\t\r]/.test(value) ? "'" : ''}${value.replaceAll('"', '""')}"`;
}

const CSV_COLUMNS = {
  idempotency_key: (payout) => quoteText(payout.idempotency_key),
  account_id: (payout) => quoteText(payout.account_id),
  amount: (payout) => formatDecimal(payout.amount_minor, payout.currency, false),
  currency: (payout) => payout.currency,
  status: (payout) => payout.gap?.status ?? '',
  state: (payout) => payout.state,
  receipt_id: (payout) => quoteText(payout.receipt_id),
  ledger_ids: (payout) => quoteText(payout.gap?.ledger_ids.join(' ')),
  sources: (payout) => quoteText(payout.gap?.sources.join(' ')),
  reference: (payout) => quoteText(payout.reference),
  created_at: (payout) => payout.created_at,
};

const FORMATS = {
  csv: {
    header: `${BYTE_ORDER_MARK}${Object.keys(CSV_COLUMNS).join(',')}\r\n`,
    formatRow: (payout) =>
      `${Object.values(CSV_COLUMNS)
        .map((formatCell) => formatCell(payout))
        .join(',')}\r\n`,
  },
  jsonl: { header: '', formatRow: (payout) => `${JSON.stringify(payout)}\n` },
};

/** Saves `pages` as `baseName.extension`, with a progress dialog. A failed or cancelled export saves nothing. */
export async function exportPayouts(pages, expectedCount, baseName, extension) {
  const progress = html('progress', { max: Math.max(1, expectedCount), value: 0 });
  const message = html('p', 'Starting…');
  const closeButton = createCloseButton('Cancel');
  const dialog = openDialog('Export', progress, message, html('footer', closeButton));
  const { header, formatRow } = FORMATS[extension];
  const parts = [header];
  let rowCount = 0;
  try {
    for await (const page of pages) {
      if (!dialog.open) return;
      parts.push(new Blob([page.data.map(formatRow).join('')]));
      rowCount += page.data.length;
      progress.value = rowCount;
      message.textContent = `${formatCount(rowCount)} of about ${formatCount(expectedCount)} rows`;
    }
    const url = URL.createObjectURL(new Blob(parts));
    html('a', { href: url, download: `${baseName}.${extension}` }).click();
    dialog.addEventListener('close', () => URL.revokeObjectURL(url));
    progress.value = progress.max;
    message.textContent = `Exported ${formatCount(rowCount)} rows to ${baseName}.${extension}.`;
  } catch (error) {
    message.className = 'error';
    message.textContent = `Nothing was saved. ${error.message}`;
  }
  closeButton.textContent = 'Close';
}
