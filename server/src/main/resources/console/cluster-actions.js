// Pauses and resumes outboxes, switches shards over, and declares sites lost. Each acts on the version that it showed.

import { getAllPages, postJson, postToEach } from './api.js';
import { createUserText } from './components.js';
import {
  createCheckbox,
  createCloseButton,
  createOperatorButton,
  createSelectField,
  openActionDialog,
  openDialog,
} from './dialog.js';
import { html } from './dom.js';
import { formatNoun, formatShards, sumBy } from './format.js';
import { createLiveElement, store } from './store.js';

const MAX_SWITCHOVER_LAG_MS = 10_000;
const NEWEST_ACTION_COUNT = 2000;

function postShardActions(shards, action, createBody) {
  return postToEach(
    shards.map((shard) => ({
      label: `Shard ${shard.shard}`,
      path: `/v1/shards/${shard.shard}/${action}`,
      body: createBody(shard),
    })),
  );
}

const nameShards = (shards) => formatShards(shards.map((shard) => shard.shard));

/**
 * It includes unavailable shards, so that the operator learns which ones are not paused, and paused ones, so that a
 * resume that was decided earlier fails.
 */
function openPauseDialog(shards) {
  openActionDialog({
    title: `Pause the outbox of ${nameShards(shards)}`,
    description: html('p', 'Payouts are still accepted, but none is sent until you resume. Batches on their way arrive.'),
    submitLabel: 'Pause',
    submit: ({ reason }) => postShardActions(shards, 'outbox/pause', () => ({ reason })),
  });
}

/** Returns the pauses of `shard` since its last resume. */
async function readOpenPauses({ shard }) {
  const readActions = async (parameters) =>
    (await getAllPages('/v1/operator-actions', { shard, limit: 10_000, ...parameters })).data;
  const isResume = ({ action }) => action === 'resume_outbox';
  let actions = await readActions({ newest_per_shard: NEWEST_ACTION_COUNT });
  if (actions.length === NEWEST_ACTION_COUNT && !actions.some(isResume)) actions = await readActions({});
  return actions.slice(actions.findLastIndex(isResume) + 1).filter(({ action }) => action === 'pause_outbox');
}

function describePauses(pauses) {
  const groups = Map.groupBy(pauses, ({ actor, reason }) => JSON.stringify([actor, reason]));
  return [...groups.values()].map((group) => {
    const shards = formatShards([...new Set(group.map(({ shard }) => shard))]);
    return html('li', `${group[0].actor} paused ${shards}: `, createUserText(group[0].reason));
  });
}

function describeRelease(shards) {
  const pendingCount = sumBy(shards, ({ shard }) => store.shards[shard].pending_count);
  return `This releases every pending payout to the bank: now ${formatNoun(pendingCount, 'payout')}.`;
}

/** The versions in `shards` precede the read of the pauses, so a pause that is not shown refuses the resume. */
async function openResumeDialog(shards) {
  const title = `Resume the outbox of ${nameShards(shards)}`;
  const [{ value: pauses, reason: error }] = await Promise.allSettled([Promise.all(shards.map(readOpenPauses))]);
  if (document.querySelector('dialog')) return;
  if (error) return openDialog(title, html('p.error', error.message), html('footer', createCloseButton('Close')));
  openActionDialog({
    title,
    description: [
      html('p', 'It ends these pauses:'),
      html('ul', describePauses(pauses.flat())),
      createLiveElement('p', () => describeRelease(shards)),
    ],
    fields: createCheckbox('undelivered', 'yes', 'No pending payout was paid by other means (required with ACH files)'),
    submitLabel: 'Resume',
    submit: ({ reason, undelivered }) =>
      postShardActions(shards, 'outbox/resume', (shard) => ({
        reason,
        expected_version: shard.pause_version,
        ...(undelivered && { confirm_undelivered: true }),
      })),
  });
}

/** Returns the followers that are current enough to take over, the standby first. */
function listSwitchoverTargets(shard) {
  return ['standby', 'replica']
    .flatMap((role) => shard.nodes.filter((node) => node.role === role))
    .filter((node) => shard.primary && node.staleness_ms !== null && node.staleness_ms <= MAX_SWITCHOVER_LAG_MS);
}

const describePinning = (site) =>
  `A new primary outside ${site || 'the preferred site'} is pinned: the role does not return until you unpin it. ` +
  'One inside is unpinned.';

function openSwitchoverDialog([shard]) {
  const options = listSwitchoverTargets(shard).map(({ name, site, role }) => [name, `${name} (${role} in ${site})`]);
  openActionDialog({
    title: `Switch over shard ${shard.shard}`,
    description: [
      html('p', `${shard.primary} hands its role over without a gap. Writes wait for a moment.`),
      html('p', describePinning(shard.placement?.preferred_site)),
    ],
    fields: createSelectField('target', 'New primary', options),
    submitLabel: 'Switch over',
    submit: ({ reason, target }) =>
      postShardActions([shard], 'switchover', () => ({ reason, target, expected_epoch: shard.epoch })),
  });
}

function openPinDialog([shard]) {
  const { pinned_by: pinnedBy, preferred_site: site } = shard.placement;
  const [label, action, text] = pinnedBy
    ? ['Unpin', 'unpin', `${pinnedBy.actor} pinned it: "${pinnedBy.reason}". Once unpinned, the role returns to ${site}.`]
    : ['Pin', 'pin', `The role will not return to ${site} until you unpin it. Failovers still happen.`];
  openActionDialog({
    title: `${label} the primary of shard ${shard.shard}`,
    description: html('p', text),
    submitLabel: label,
    submit: ({ reason }) => postShardActions([shard], action, () => ({ reason })),
  });
}

/** Returns a button that opens a dialog for `shards`, or false if there are none. */
const createShardButton = (label, shards, open) => shards.length > 0 && createOperatorButton(label, () => open(shards));

export const createPauseButton = (label, shards) => createShardButton(label, shards, openPauseDialog);

export const createResumeButton = (label, shards) =>
  createShardButton(label, shards.filter((shard) => shard.outbox_paused), openResumeDialog);

export const createSwitchoverButton = (shard) =>
  createShardButton('Switch over', listSwitchoverTargets(shard).length > 0 ? [shard] : [], openSwitchoverDialog);

/** A primary in its preferred site needs no pin. */
export function createPinButton(shard) {
  const { pinned_by: pinnedBy, return_blocker: returnBlocker } = shard.placement ?? {};
  return createShardButton(pinnedBy ? 'Unpin' : 'Pin', pinnedBy || returnBlocker ? [shard] : [], openPinDialog);
}

/** `site` is an item of `/v1/sites`. */
export function createSiteButton({ site, lost, version }, onChange) {
  const [label, action, text] = lost
    ? ['Declare restored', 'declare-restored', 'The witnesses again keep all that this site lacks.']
    : [
        'Declare lost',
        'declare-lost',
        'The witnesses stop keeping what this site lacks, which frees their space. Until it is restored, one region ' +
          'has the only copy of new payouts.',
      ];
  async function submit({ reason }) {
    await postJson(`/v1/sites/${encodeURIComponent(site)}/${action}`, { reason, expected_version: version });
    onChange();
  }
  return createOperatorButton(label, () =>
    openActionDialog({ title: `${label}: site ${site}`, description: html('p', text), submitLabel: label, submit }),
  );
}
