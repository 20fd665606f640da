// Downloads one of the router's exports into a Blob, which the browser may keep on disk.

import { ApiError, openStream } from './api.js';
import { createCloseButton, openDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount } from './format.js';

const LINE_FEED = 10;
const TRAILER_BYTES = 128;

function countLines(bytes) {
  let lineCount = 0;
  for (let index = bytes.indexOf(LINE_FEED); index >= 0; index = bytes.indexOf(LINE_FEED, index + 1)) lineCount++;
  return lineCount;
}

/** Saves the export at `path` as `baseName.format`, with a progress dialog. A failed or cancelled export saves nothing. */
async function saveExport({ path, filter, expectedCount, baseName }, format) {
  const progress = html('progress', { max: Math.max(1, expectedCount), value: 0 });
  const message = html('p', 'Starting…');
  const closeButton = createCloseButton('Cancel');
  const dialog = openDialog('Export', progress, message, html('footer', closeButton));
  const cancellation = new AbortController();
  dialog.addEventListener('close', () => cancellation.abort());
  let lineCount = 0;
  const lineCounter = new TransformStream({
    transform(chunk, controller) {
      lineCount += countLines(chunk);
      progress.value = lineCount;
      message.textContent = `${formatCount(Math.min(lineCount, expectedCount))} of about ${formatCount(expectedCount)} rows`;
      controller.enqueue(chunk);
    },
  });
  try {
    const body = await openStream(path, { ...filter, format }, cancellation.signal);
    const file = await new Response(body.pipeThrough(lineCounter)).blob();
    const digest = (await file.slice(-TRAILER_BYTES).text()).match(/sha256"?[,:]"([0-9a-f]{64})"/)?.[1];
    if (!digest) throw new Error('The export does not end with its digest.');
    const url = URL.createObjectURL(file);
    html('a', { href: url, download: `${baseName}.${format}` }).click();
    dialog.addEventListener('close', () => URL.revokeObjectURL(url));
    progress.value = progress.max;
    message.textContent = `Saved ${baseName}.${format}, which ends with its totals. SHA-256 of all lines but the last:`;
    message.after(html('p.code.digest', digest));
  } catch (error) {
    message.className = 'error';
    message.textContent = `Nothing was saved. ${error instanceof ApiError ? error.message : 'The download ended early. Try again.'}`;
  }
  closeButton.textContent = 'Close';
}

/** Returns a button for each format. `describeExport` returns the path, filter, expected count and base name. */
export function createExportButtons(describeExport) {
  return [
    html('button', { type: 'button', onclick: () => saveExport(describeExport(), 'csv') }, 'Export CSV'),
    html('button', { type: 'button', onclick: () => saveExport(describeExport(), 'jsonl') }, 'Export JSON Lines'),
  ];
}
