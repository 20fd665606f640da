// The elements that several pages share.

import { html } from './dom.js';
import { formatAmounts, formatCount, formatLabel, sumBy } from './format.js';
import { createUrl } from './location.js';

const TONES = {
  serving: 'good',
  paid: 'good',
  fully_paid: 'good',
  recovered: 'good',
  running: 'good',
  signed_off: 'good',
  reconstructed: 'info',
  pending: 'info',
  info: 'info',
  reconciling: 'warning',
  awaiting_sign_off: 'warning',
  unresolved: 'warning',
  payable: 'warning',
  needs_review: 'danger',
  no_destination: 'danger',
  rejected: 'warning',
  declined: 'warning',
  returned: 'warning',
  not_fully_paid: 'warning',
  warning: 'warning',
  outbox_paused: 'warning',
  uncertain: 'danger',
  overdue: 'danger',
  unavailable: 'danger',
  unreachable: 'danger',
  blocked: 'danger',
  incomplete: 'danger',
  conflict: 'danger',
  disputed: 'danger',
  cancelled_disputed: 'danger',
  declared_lost: 'danger',
  critical: 'danger',
};

export const getTone = (label) => TONES[label] ?? 'neutral';

/** The badge has the tone of `severity`, or else that of its label. */
export const createBadge = (label, severity) => html(`span.badge.${getTone(severity ?? label)}`, formatLabel(label));

export const createLink = (href, label) => html('a.button', { href }, label);

/** Isolates a user's text, so that its direction marks cannot reorder the text around it. */
export const createUserText = (text) => html('bdi', text);

export const createPayRunLink = (payRunId) =>
  html('a', { href: createUrl('#/pay-runs', { search: payRunId }) }, createUserText(payRunId));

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

/** Shows the count and the amounts of `totals`. It has `tone` unless the count is 0. */
export function createTotalTile(label, totals, tone, caption) {
  const count = sumBy(totals, (total) => total.count);
  return createTile(label, count, count > 0 ? tone : 'neutral', html('div', caption), createAmounts(totals));
}

/**
 * Creates a table. A heading that starts with `>` is aligned right. On a narrow screen each row becomes a list of
 * labelled cells, unless `layout` is `matrix`.
 */
export function createTable(headings, rows, layout = 'records') {
  const labels = headings.map((text) => text.replace(/^>/, ''));
  const headingCells = headings.map((text, index) => html(text.startsWith('>') ? 'th.number' : 'th', labels[index]));
  for (const row of rows) [...row.children].forEach((cell, index) => (cell.dataset.label = labels[index]));
  return html('div.table-frame', html(`table.${layout}`, html('thead', html('tr', headingCells)), html('tbody', rows)));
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
