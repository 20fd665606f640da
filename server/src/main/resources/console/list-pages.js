// The pages that are one list: incidents, uncertain payouts, search results and operator actions.

import { getAllPages, iteratePages } from './api.js';
import {
  createAmounts,
  createBadge,
  createCard,
  createEmptyState,
  createTable,
  createUserText,
  joinUserTexts,
} from './components.js';
import { html, updateChildren } from './dom.js';
import { createExportButtons } from './export.js';
import { capitalize, formatCount, formatDateTime, formatLabel, formatShards } from './format.js';
import { countPayouts, getIncidentLink } from './incident-model.js';
import { createSearchForm, PayoutTable, searchPayouts } from './payout-table.js';
import { store } from './store.js';

const MAX_ACTION_ROW_COUNT = 500;

export function mountIncidentListPage(container) {
  return () => {
    const rows = store.incidents?.map((incident) =>
      html(
        'tr',
        html('td', formatDateTime(incident.startTime)),
        html(
          'td',
          html(
            'a',
            { href: getIncidentLink(incident) },
            `${capitalize(formatLabel(incident.cause))} of ${formatShards(incident.shards)}`,
          ),
        ),
        html('td', createBadge(incident.state), !incident.complete && createBadge('incomplete')),
        html('td.number', formatCount(countPayouts(incident.totals))),
        html('td.number', createAmounts(incident.totals)),
        html('td.number', formatCount(countPayouts(incident.totals, { status: 'unresolved' }))),
        html('td.number', formatCount(countPayouts(incident.totals, { state: 'uncertain' }))),
      ),
    );
    const headings = ['Began', 'Event', 'State', '>In the gap', '>Amount', '>Unresolved', '>Uncertain'];
    const content = rows ? createTable(headings, rows) : createEmptyState('Loading…');
    updateChildren(container, createCard('Incidents', 'Every promotion, newest first', content));
  };
}

export function mountUncertainPage(container) {
  const table = new PayoutTable();
  table.show(() => iteratePages('/v1/payouts', { state: 'uncertain', allow_partial: true }), 'No payout is uncertain.');
  const subtitle = "A late receipt settles them. Otherwise resolve each with the bank's confirmation.";
  const exportButtons = createExportButtons(() => ({
    path: '/v1/payout-export',
    filter: { state: 'uncertain' },
    expectedCount: (store.shards ?? []).reduce((sum, shard) => sum + (shard.uncertain_count ?? 0), 0),
    baseName: 'uncertain',
  }));
  container.append(createCard('Uncertain payouts', subtitle, html('div.toolbar', exportButtons), table.element));
}

export function mountSearchPage(container) {
  const table = new PayoutTable();
  const form = createSearchForm(
    (text) => text && table.show(() => searchPayouts(text), 'No payout has this key or account.'),
  );
  container.append(
    createCard('Find payouts', 'Keys and accounts are case-sensitive', html('div.toolbar', form), table.element),
  );
  form.elements[0].focus();
}

function describeSettlement({ withhold_keys, release_accounts }) {
  return [
    withhold_keys && html('div.muted', 'Withheld keys: ', withhold_keys.length > 0 ? joinUserTexts(withhold_keys) : 'none'),
    release_accounts && html('div.muted', 'Released accounts: ', joinUserTexts(release_accounts)),
  ];
}

async function loadActionTable() {
  const list = await getAllPages('/v1/operator-actions', {
    allow_partial: true,
    newest_per_shard: MAX_ACTION_ROW_COUNT,
    limit: 10_000,
  });
  const rows = list.data
    .sort((first, second) => second.recorded_at.localeCompare(first.recorded_at) || second.position - first.position)
    .slice(0, MAX_ACTION_ROW_COUNT)
    .map((action) =>
      html(
        'tr',
        html('td', formatDateTime(action.recorded_at)),
        html('td', action.actor),
        html('td', capitalize(formatLabel(action.action)), action.state && ` as ${action.state}`),
        html('td.code.clipped', createUserText(action.idempotency_key ?? action.ledger_id ?? `shard ${action.shard}`)),
        html('td.wrapped', createUserText(action.reason), describeSettlement(action)),
      ),
    );
  return [
    list.unavailable_shards.length > 0 &&
      html('p.error', `This list leaves out the unavailable ${formatShards(list.unavailable_shards)}.`),
    rows.length > 0
      ? createTable(['Time', 'Operator', 'Action', 'Subject', 'Reason'], rows)
      : createEmptyState('No action is recorded.'),
  ];
}

export function mountActionPage(container) {
  const content = html('div', createEmptyState('Loading…'));
  container.append(
    createCard('Operator actions', `The newest ${MAX_ACTION_ROW_COUNT}. Failovers are under Incidents.`, content),
  );
  loadActionTable()
    .catch((error) => html('p.error', error.message))
    .then((elements) => updateChildren(content, elements));
}
