// The state of the cluster, with whatever needs an operator first.

import { createLagChart, createShareBar, createSparkline } from './chart.js';
import { createPauseButton, createPinButton, createResumeButton, createSwitchoverButton } from './cluster-actions.js';
import { createAmounts, createBadge, createCard, createEmptyState, createTable, createTile } from './components.js';
import { html, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatLabel, sumBy } from './format.js';
import { createHealthNotices } from './health-notices.js';
import { getWorstLagMs, store } from './store.js';

const HIGHLIGHTED_LAG_MS = 10_000;
const RATE_WINDOW_SAMPLE_COUNT = 10;

/** Sums `field` over the shards that report it, and says so if some do not. */
function formatSum(field) {
  const known = store.shards.filter((shard) => shard[field] !== null);
  if (known.length === 0) return 'unknown';
  return (known.length < store.shards.length ? '≥ ' : '') + formatCount(sumBy(known, (shard) => shard[field]));
}

function createOwedTile({ count, totals }) {
  const caption =
    count === null && totals.length > 0 ? 'At least, on the available shards:' : 'Accepted, and not yet paid';
  return createTile(
    'Owed',
    formatCount(count),
    count === null ? 'danger' : 'neutral',
    html('div', caption),
    createAmounts(totals),
  );
}

function createTiles() {
  const createSumTile = (label, field, tone, caption) =>
    createTile(label, formatSum(field), store.shards.some((shard) => shard[field] > 0) ? tone : 'neutral', caption);
  const servingCount = store.shards.filter((shard) => shard.state === 'serving').length;
  const servingTone = servingCount === store.shards.length ? 'good' : 'danger';
  return html(
    'div.tiles',
    createTile(
      'Shards serving',
      `${servingCount} of ${store.shards.length}`,
      servingTone,
      `Payouts stored: ${formatSum('payout_count')}`,
    ),
    createOwedTile(store.health.owed),
    createSumTile('Payouts at risk', 'payouts_at_risk', 'neutral', 'The gap if every primary died now'),
    createSumTile('Uncertain', 'uncertain_count', 'danger', 'May have reached the bank'),
    createSumTile('Unresolved', 'unresolved_count', 'warning', 'In a gap, without their request'),
  );
}

function createLagSeries(getValue) {
  return [
    { className: 'replica', getValue: (sample) => getValue(sample.shards, 'replicaLagMs') },
    { className: 'standby', getValue: (sample) => getValue(sample.shards, 'standbyLagMs') },
  ];
}

function createLagCard() {
  const series = createLagSeries((shards, field) => getWorstLagMs(shards.map((shard) => shard[field])));
  const legend = series.map(({ className, getValue }) =>
    html(`span.legend.${className}`, `Worst ${className}: ${formatDuration(getValue(store.lagHistory.at(-1)))}`),
  );
  return createCard('Replication lag', legend, createLagChart(store.lagHistory, series));
}

function createReadRoutingCard() {
  const latest = store.statisticsHistory.at(-1);
  if (!latest) return createCard('Read routing', null, createEmptyState('Loading…'));
  const earlier = store.statisticsHistory.at(-RATE_WINDOW_SAMPLE_COUNT) ?? store.statisticsHistory[0];
  const seconds = Math.max(1, (latest.timeMs - earlier.timeMs) / 1000);
  const listCounters = (field, prefix, tone) =>
    Object.entries(latest[field]).map(([name, count]) => ({
      label: prefix + formatLabel(name),
      tone,
      count,
      rate: Math.max(0, count - (earlier[field][name] ?? 0)) / seconds,
    }));
  const counters = [
    ...listCounters('reads_answered', 'Answered: ', 'info'),
    ...listCounters('reads_refused', 'Refused: ', 'danger'),
  ];
  const totalRate = sumBy(counters, (counter) => counter.rate);
  const rows = counters.map(({ label, tone, count, rate }) =>
    html(
      'tr',
      html('td', label),
      html('td.share-cell', createShareBar(totalRate > 0 ? rate / totalRate : 0, tone)),
      html('td.number', formatCount(Math.ceil(rate))),
      html('td.number.muted', formatCount(count)),
    ),
  );
  const content =
    rows.length > 0
      ? createTable(['Result', 'Share', '>Per second', '>Total'], rows, 'matrix')
      : createEmptyState('No reads yet.');
  return createCard('Read routing', latest.router, content);
}

function createNode(node) {
  const title = `Epoch ${node.epoch ?? 'unknown'}, applied position ${formatCount(node.applied_position)}`;
  const follows = node.role === 'standby' || node.role === 'replica';
  const lagClass = (node.staleness_ms ?? Infinity) > HIGHLIGHTED_LAG_MS ? 'lagging' : 'current';
  return html(
    `span.node.${node.role}`,
    { title },
    node.name,
    html(
      'small',
      node.candidate ? 'candidate' : node.role,
      follows && html(`span.${lagClass}`, ` ${formatDuration(node.staleness_ms)}`),
    ),
  );
}

function createShardCard() {
  const sites = [...new Set(store.shards.flatMap((shard) => shard.nodes.map((node) => node.site)))].sort();
  const rows = store.shards.map((shard, index) =>
    html(
      'tr',
      html('th', { scope: 'row' }, shard.shard),
      html(
        'td',
        createBadge(shard.state),
        shard.outbox_paused && createBadge('outbox_paused'),
        shard.placement?.pinned_by && createBadge('pinned'),
      ),
      html('td.number', shard.epoch),
      sites.map((site) => html('td.wrapped', shard.nodes.filter((node) => node.site === site).map(createNode))),
      html(
        'td',
        createSparkline(
          store.lagHistory,
          createLagSeries((shards, field) => shards[index][field]),
        ),
      ),
      html('td.number', formatCount(shard.payouts_at_risk)),
      html('td.number', formatCount(shard.pending_count)),
      html(
        'td.number',
        createPauseButton('Pause', [shard]),
        createResumeButton('Resume', [shard]),
        createSwitchoverButton(shard),
        createPinButton(shard),
      ),
    ),
  );
  return createCard(
    'Shards',
    [createPauseButton('Pause all', store.shards), createResumeButton('Resume all', store.shards)],
    createTable(['Shard', 'State', '>Epoch', ...sites, 'Lag', '>At risk', '>Pending', ''], rows),
  );
}

export function mountOverviewPage(container) {
  return () => {
    if (!store.health) return updateChildren(container, createEmptyState('Loading…'));
    updateChildren(
      container,
      createHealthNotices(),
      createTiles(),
      html('div.columns', createLagCard(), createReadRoutingCard()),
      createShardCard(),
    );
  };
}
