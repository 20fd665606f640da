// The elements that several pages share.

import { html } from './dom.js';
import { formatAmounts, formatCount, formatLabel } from './format.js';

const TONES = {
  serving: 'good',
  paid: 'good',
  recovered: 'good',
  healthy: 'good',
  signed_off: 'good',
  reconstructed: 'info',
  pending: 'info',
  reconciling: 'warning',
  awaiting_sign_off: 'warning',
  unresolved: 'warning',
  degraded: 'warning',
  outbox_paused: 'warning',
  uncertain: 'danger',
  unavailable: 'danger',
  unreachable: 'danger',
  blocked: 'danger',
  incomplete: 'danger',
  late_receipt: 'danger',
};

export const createBadge = (label) => html(`span.badge.${TONES[label] ?? 'neutral'}`, formatLabel(label));

/** Isolates a user's text, so that its direction marks cannot reorder the text around it. */
export const createUserText = (text) => html('bdi', text);

export const createAmounts = (totals) => formatAmounts(totals).map((amount) => html('div.amount', amount));

export const createEmptyState = (text) => html('p.empty', text);

export function createCard(title, subtitle, ...content) {
  return html('section.card', html('header', html('h2', title), subtitle && html('span.muted', subtitle)), content);
}

export function createTile(label, value, tone, ...details) {
  return html(
    `div.tile.${tone}`,
    html('div.label', label),
    html('div.value', typeof value === 'number' ? formatCount(value) : value),
    html('div.details', details),
  );
}

/** Creates a table. A heading that starts with `>` is aligned right. */
export function createTable(headings, rows) {
  const headingCells = headings.map((text) =>
    text.startsWith('>') ? html('th.number', text.slice(1)) : html('th', text),
  );
  return html('div.table-frame', html('table', html('thead', html('tr', headingCells)), html('tbody', rows)));
}

/** Creates a list of `[term, description]` pairs, without those whose description is absent. */
export function createFacts(pairs) {
  const present = pairs.filter(([, description]) => description != null && description !== false);
  return html(
    'dl.facts',
    present.map(([term, description]) => [html('dt', term), html('dd', description)]),
  );
}

export function createNotice({ tone, title, text, action }) {
  return html(`li.notice.${tone}`, html('div', html('strong', title), text && html('p', text)), action);
}

export const joinUserTexts = (texts) => texts.map((text, index) => [index > 0 && ', ', createUserText(text)]);
