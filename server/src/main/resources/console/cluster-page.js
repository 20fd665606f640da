// The sites, and every process with its version.

import { iteratePages } from './api.js';
import { createSiteButton } from './cluster-actions.js';
import { createBadge, createCard, createEmptyState, createTable, createUserText } from './components.js';
import { html, updateChildren } from './dom.js';
import { formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';
import { store } from './store.js';

function createSiteCard() {
  const table = new PagedTable({
    headings: ['Site', 'Declaration', ''],
    createCells: (site) => [
      html('td', site.site),
      html(
        'td.wrapped',
        site.lost
          ? [createBadge('declared_lost'), `${site.declared_by.actor}: `, createUserText(site.declared_by.reason)]
          : html('span.muted', 'none'),
      ),
      html('td.number', createSiteButton(site, () => table.refresh())),
    ],
    summarize: (sites) => formatNoun(sites.length, 'site'),
  });
  table.show({ createPages: () => iteratePages('/v1/sites', {}) });
  return createCard('Sites', null, table.element);
}

function describeWitnessCapacity(name) {
  const percents = store.shards
    .flatMap((shard) => shard.witnesses)
    .filter((witness) => witness.name === name && witness.reachable)
    .map((witness) => witness.used_capacity_percent);
  return percents.length > 0 && html('span.muted', `${Math.max(...percents)}% full`);
}

function createProcessRow({ name, kind, site, reachable, version }) {
  const conditions = store.health.conditions.filter(({ subjects }) => reachable && subjects.includes(name));
  return html(
    'tr',
    html('td.code.wrapped', name),
    html('td', `${kind} in ${site}`),
    html('td', version ?? 'unknown'),
    html(
      'td.wrapped',
      conditions.length === 0 && createBadge(reachable ? 'running' : 'unreachable'),
      conditions.map(({ code, severity }) => createBadge(code, severity)),
      kind === 'witness' && describeWitnessCapacity(name),
    ),
  );
}

export function mountClusterPage(container) {
  const content = html('div');
  container.append(createSiteCard(), createCard('Processes', 'Unreachable ones first', content));
  return () => {
    const rows = store.health?.processes.toSorted((first, second) => first.reachable - second.reachable).map(createProcessRow);
    updateChildren(content, rows ? createTable(['Name', 'Kind', 'Version', 'State'], rows) : createEmptyState('Loading…'));
  };
}
