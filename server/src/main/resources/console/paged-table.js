// A table that holds one screen of rows, fetches pages only as the operator moves on, and keeps itself current.

import { createEmptyState, createTable } from './components.js';
import { html, updateChildren } from './dom.js';
import { formatCount, formatShards } from './format.js';

const ROW_COUNT = 25;
const MIN_REFRESH_DELAY_MS = 2000;
/** A slow list is refreshed less often, so that an open tab occupies the primaries for at most a fifth of the time. */
const REFRESH_DELAY_FACTOR = 4;

/** Reads one item more than `itemCount`, which tells whether another screen follows. */
async function readItems(pages, itemCount, isCancelled) {
  const list = { items: [], unavailableShards: [], complete: false };
  for await (const page of pages) {
    list.items = list.items.concat(page.data);
    list.warning ??= page.warning;
    list.unavailableShards.push(...(page.unavailable_shards ?? []));
    if (list.items.length > itemCount || isCancelled()) return { ...list, complete: page.is_last === true };
  }
  return { ...list, complete: true };
}

/** Identifies a receipt, a payout or a pay run, whose rows have buttons and move as the list changes. */
const getItemKey = (item) => (item.sequence ? `${item.shard}-${item.sequence}` : (item.idempotency_key ?? item.pay_run_id));

export class PagedTable {
  element = html('div.paged');
  #columns;
  #source;
  #list;
  #start = 0;
  #error = null;
  #loading = false;
  #loadCount = 0;
  #refreshTimer;

  /** `summarize(items)` describes a whole list. */
  constructor({ headings, createCells, summarize }) {
    this.#columns = { headings, createCells, summarize };
  }

  /** Shows the items of the pages that `createPages()` yields. `getSummary()` describes a list that is not read whole. */
  show({ createPages, emptyText, getSummary }) {
    this.#source = { createPages, emptyText, getSummary };
    this.#list = { items: [], unavailableShards: [], complete: false };
    this.#error = null;
    this.#moveTo(0);
  }

  refresh() {
    return this.#loadScreen(this.#start);
  }

  #moveTo(start) {
    this.#loading = true;
    this.#render();
    this.#loadScreen(start);
  }

  async #loadScreen(start) {
    clearTimeout(this.#refreshTimer);
    const loadNumber = ++this.#loadCount;
    const isCancelled = () => loadNumber !== this.#loadCount || !this.element.isConnected;
    const startedAtMs = performance.now();
    const [result] = await Promise.allSettled([readItems(this.#source.createPages(), start + ROW_COUNT, isCancelled)]);
    if (isCancelled()) return;
    this.#list = result.value ?? this.#list;
    this.#error = result.reason;
    this.#start = Math.max(0, Math.min(start, (Math.ceil(this.#list.items.length / ROW_COUNT) - 1) * ROW_COUNT));
    this.#loading = false;
    this.#render();
    const delayMs = Math.max(MIN_REFRESH_DELAY_MS, REFRESH_DELAY_FACTOR * (performance.now() - startedAtMs));
    this.#refreshTimer = setTimeout(() => this.element.isConnected && this.refresh(), delayMs);
  }

  #render() {
    const { items, unavailableShards, warning, complete } = this.#list;
    const { headings, createCells, summarize } = this.#columns;
    const [start, end] = [this.#start, Math.min(this.#start + ROW_COUNT, items.length)];
    const rows = items.slice(start, end).map((item) => html('tr', { 'data-key': getItemKey(item) }, createCells(item)));
    const isReliable = !this.#error && unavailableShards.length === 0 && !(warning && items.length === 0);
    const summary = isReliable && (complete ? summarize(items) : this.#source.getSummary?.());
    const createMoveButton = (label, enabled, newStart) =>
      html('button', { type: 'button', disabled: this.#loading || !enabled, onclick: () => this.#moveTo(newStart) }, label);
    this.element.setAttribute('aria-busy', this.#loading);
    updateChildren(
      this.element,
      html(
        'p.error',
        { role: 'alert' },
        this.#error && `${rows.length > 0 ? 'These rows are out of date. ' : ''}${this.#error.message}\n`,
        unavailableShards.length > 0 && `This list leaves out the unavailable ${formatShards(unavailableShards)}.`,
        warning,
      ),
      rows.length > 0
        ? createTable(headings, rows)
        : isReliable && createEmptyState(this.#loading ? 'Loading…' : this.#source.emptyText),
      rows.length > 0 &&
        html(
          'footer',
          html('span.muted', `Rows ${formatCount(start + 1)} to ${formatCount(end)}`, summary && ` of ${summary}`),
          items.length > ROW_COUNT && [
            createMoveButton('Previous', start > 0, start - ROW_COUNT),
            createMoveButton('Next', end < items.length, end),
          ],
        ),
    );
  }
}
