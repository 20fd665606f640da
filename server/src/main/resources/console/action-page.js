// The log of operators' actions.

import { getAllPages } from './api.js';
import { createCard, createUserText, joinUserTexts } from './components.js';
import { html } from './dom.js';
import { createFilterForm, createSearchField } from './filter-form.js';
import { capitalize, formatCount, formatDateTime, formatLabel, formatNoun } from './format.js';
import { PagedTable } from './paged-table.js';

/** The API's maximum. */
const ACTIONS_PER_SHARD = 2000;

const describeAction = ({ action, state }) => capitalize(formatLabel(action)) + (state ? ` as ${state}` : '');

const getSubject = (action) =>
  action.idempotency_key ?? action.pay_run_id ?? action.ledger_id ?? action.field ?? `shard ${action.shard}`;

function describeSettlement({ withhold_keys, release_accounts }) {
  return [
    withhold_keys &&
      html('div.muted', 'Withheld keys: ', withhold_keys.length > 0 ? joinUserTexts(withhold_keys) : 'none'),
    release_accounts && html('div.muted', 'Released accounts: ', joinUserTexts(release_accounts)),
  ];
}

function createCells(action) {
  return [
    html('td', formatDateTime(action.recorded_at)),
    html('td', action.actor),
    html('td', describeAction(action)),
    html('td.code.wrapped', createUserText(getSubject(action))),
    html('td.wrapped', createUserText(action.reason), describeSettlement(action)),
  ];
}

/** Yields the actions that contain `text` as one page, newest first. */
async function* searchActions(text) {
  const parameters = { allow_partial: true, newest_per_shard: ACTIONS_PER_SHARD, limit: 10_000 };
  const list = await getAllPages('/v1/operator-actions', parameters);
  const hasText = (action) =>
    [action.actor, describeAction(action), getSubject(action), action.reason].some((field) =>
      field.toLowerCase().includes(text.trim().toLowerCase()),
    );
  const data = list.data
    .filter(hasText)
    .sort((first, second) => second.recorded_at.localeCompare(first.recorded_at) || second.position - first.position);
  yield { ...list, data, is_last: true };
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
