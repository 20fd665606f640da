// Settles an incident's contradictions. After a forced failover, it also withholds keys and releases accounts.

import { postLedgerActions } from './api.js';
import { createUserText } from './components.js';
import { createCheckbox, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { formatCount, formatShards, sumBy } from './format.js';
import { countOpenContradictions, getWithheldAccounts, needsKeys } from './incident-model.js';
import { store } from './store.js';

function describeContradictions(ledgers) {
  const contradictions = ledgers.flatMap((ledger) => ledger.contradictions);
  const items = contradictions.map(({ idempotency_key, source, explanation }) =>
    html('li', html('strong', createUserText(idempotency_key)), ` (${source}): `, createUserText(explanation)),
  );
  const unlistedCount = sumBy(ledgers, (ledger) => ledger.contradiction_count) - contradictions.length;
  return [
    items.length > 0 && html('ul.contradictions', items),
    unlistedCount > 0 &&
      html('p', `This also settles ${formatCount(unlistedCount)} that are not listed. Run payoutdb audit to see them.`),
  ];
}

function createForcedFields(ledgers) {
  const accountFields = [...new Set(ledgers.flatMap(getWithheldAccounts))].map((account) =>
    createCheckbox('release_accounts', account, 'Release the account ', html('strong', createUserText(account))),
  );
  return [
    html(
      'label',
      'Keys to withhold, one on each line',
      html('span.muted', 'They are never sent, even if they are submitted later. An omitted key can be paid twice.'),
      html('textarea', { name: 'withhold_keys', rows: 4, spellcheck: 'false' }),
    ),
    createCheckbox('withhold_none', 'true', 'No key needs to be withheld'),
    accountFields.length > 0 && html('div.checkboxes', accountFields),
  ];
}

/** A key may start or end with a space, and pasting may add one, so both forms of such a line are withheld. */
function parseKeys(text) {
  const lines = text.split(/\r?\n/).filter((line) => line.trim() !== '');
  return [...new Set(lines.flatMap((line) => [line, line.trim()]))];
}

/** Returns the value of `withhold_keys`, or undefined if the operator has made no statement about keys. */
function getWithholdKeys(formData, isRequired) {
  const keys = parseKeys(formData.get('withhold_keys') ?? '');
  const withholdsNone = formData.has('withhold_none');
  if (keys.length > 0 && withholdsNone) throw new Error('Remove the keys, or clear "No key needs to be withheld".');
  if (keys.length > 0 || withholdsNone) return keys;
  if (isRequired) throw new Error('Enter the keys to withhold, or select "No key needs to be withheld".');
  return undefined;
}

/** `ledgers` are all those of an incident. Keys go to each forced one, because any shard may have their payouts. */
export function openSettlementDialog(ledgers) {
  const contradicted = ledgers.filter((ledger) => countOpenContradictions(ledger) > 0);
  const missingShards = store.unavailableLedgerShards;
  function submit({ reason }, formData) {
    const accounts = formData.getAll('release_accounts');
    const keys = getWithholdKeys(formData, accounts.length > 0 || ledgers.some(needsKeys));
    if (keys?.length > 0 && missingShards.length > 0) {
      throw new Error(`The keys would not reach the unavailable ${formatShards(missingShards)}. Cancel, and try later.`);
    }
    const targets = ledgers.filter((ledger) => contradicted.includes(ledger) || (ledger.forced && keys));
    if (contradicted.length === 0 && !ledgers.some(needsKeys) && accounts.length === 0 && !(keys?.length > 0)) {
      throw new Error('Select an account to release, or enter a key to withhold.');
    }
    return postLedgerActions(targets, 'settle-contradictions', (ledger) => ({
      reason,
      // The count is the one that the dialog showed, so that a later contradiction is not accepted unseen.
      contradiction_count: ledger.contradiction_count,
      ...(ledger.forced && {
        withhold_keys: keys,
        release_accounts: accounts.filter((account) => getWithheldAccounts(ledger).includes(account)),
      }),
    }));
  }
  const reviewed = ledgers.filter(
    (ledger) => contradicted.includes(ledger) || needsKeys(ledger) || getWithheldAccounts(ledger).length > 0,
  );
  openActionDialog({
    title: 'Settle contradictions',
    description: describeContradictions(reviewed),
    fields: ledgers.some((ledger) => ledger.forced) && createForcedFields(ledgers),
    submitLabel: 'Settle',
    submit,
  });
}
