// The log of operators' actions.

import { getAllPages, getJson } from './api.js';
import { createCard, createUserText, joinUserTexts } from './components.js';
import { html } from './dom.js';
import { createFilterForm, createSearchField } from './filter-form.js';
import { capitalize, formatCount, formatDateTime, formatLabel, formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';

/** The API's maximum. */
const ACTIONS_PER_SHARD = 2000;

const describeAction = ({ action, state }) => capitalize(formatLabel(action)) + (state ? ` as ${state}` : '');

const getSubject = (action) =>
  action.idempotency_key ??
  action.pay_run_id ??
  action.ledger_id ??
  action.field ??
  (action.site ? `site ${action.site}` : `shard ${action.shard}`);

function describeDetails({ withhold_keys, release_accounts, provider }) {
  return [
    provider && html('div.muted', 'Bank: ', createUserText(provider)),
    withhold_keys &&
      html('div.muted', 'Withheld keys: ', withhold_keys.length > 0 ? joinUserTexts(withhold_keys) : 'none'),
    release_accounts && html('div.muted', 'Released accounts: ', joinUserTexts(release_accounts)),
  ];
}

function createCells(action) {
  return [
    html('td', action.recorded_at ? formatDateTime(action.recorded_at) : 'unknown'),
    html('td', action.actor),
    html('td', describeAction(action)),
    html('td.code.wrapped', createUserText(getSubject(action))),
    html('td.wrapped', createUserText(action.reason), describeDetails(action)),
  ];
}

/** The coordinators keep these, so the shards' actions can be shown without them. */
async function readDeclarations() {
  try {
    const { data } = await getJson('/v1/sites');
    return { data: data.flatMap(({ site, declarations }) => declarations.map((entry) => ({ ...entry, site }))) };
  } catch (error) {
    return { data: [], warning: `This list leaves out the declarations of sites. ${error.message}` };
  }
}

/** Yields the actions that contain `text` as one page, newest first. */
async function* searchActions(text) {
  const parameters = { allow_partial: true, newest_per_shard: ACTIONS_PER_SHARD, limit: 10_000 };
  const [list, declarations] = await Promise.all([getAllPages('/v1/operator-actions', parameters), readDeclarations()]);
  const hasText = (action) =>
    [action.actor, describeAction(action), getSubject(action), action.reason].some((field) =>
      field.toLowerCase().includes(text.trim().toLowerCase()),
    );
  const getTime = (action) => action.recorded_at ?? '';
  const data = [...list.data, ...declarations.data]
    .filter(hasText)
    .sort((first, second) => getTime(second).localeCompare(getTime(first)) || second.position - first.position);
  yield { ...list, data, warning: declarations.warning, is_last: true };
}

export function mountActionPage(container) {
  const table = new PagedTable({
    headings: ['Time', 'Operator', 'Action', 'Subject', 'Reason'],
    createCells,
    summarize: (actions) => formatNoun(actions.length, 'action'),
  });
  const form = createFilterForm(createSearchField('Filter', 'Operator, action, subject or reason'), ({ search }) =>
    table.show({ createPages: () => searchActions(search), emptyText: 'No action matches.' }),
  );
  const subtitle = `The newest ${formatCount(ACTIONS_PER_SHARD)} of each shard. Failovers are under Incidents.`;
  container.append(createCard('Operator actions', subtitle, form.element, table.element));
}
