// Pauses and resumes outboxes, switches shards over, and declares sites lost. Each acts on the version that it showed.

import { postJson, postToEach } from './api.js';
import { createOperatorButton, createSelectField, openActionDialog } from './dialog.js';
import { html } from './dom.js';
import { formatNoun, formatShards, sumBy } from './format.js';

const MAX_SWITCHOVER_LAG_MS = 10_000;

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

/** It includes unavailable shards, so that the operator learns which ones are not paused. */
function openPauseDialog(shards) {
  openActionDialog({
    title: `Pause the outbox of ${nameShards(shards)}`,
    description: html('p', 'Payouts are still accepted, but none is sent until you resume. Batches on their way arrive.'),
    submitLabel: 'Pause',
    submit: ({ reason }) => postShardActions(shards, 'outbox/pause', () => ({ reason })),
  });
}

function openResumeDialog(shards) {
  const pendingCount = sumBy(shards, (shard) => shard.pending_count);
  openActionDialog({
    title: `Resume the outbox of ${nameShards(shards)}`,
    description: html('p', `This releases ${formatNoun(pendingCount, 'pending payout')} to the bank.`),
    submitLabel: 'Resume',
    submit: ({ reason }) =>
      postShardActions(shards, 'outbox/resume', (shard) => ({ reason, expected_version: shard.pause_version })),
  });
}

/** Returns the followers that are current enough to take over, the standby first. */
function listSwitchoverTargets(shard) {
  return ['standby', 'replica']
    .flatMap((role) => shard.nodes.filter((node) => node.role === role))
    .filter((node) => shard.primary && node.staleness_ms !== null && node.staleness_ms <= MAX_SWITCHOVER_LAG_MS);
}

function openSwitchoverDialog([shard]) {
  const options = listSwitchoverTargets(shard).map(({ name, site, role }) => [name, `${name} (${role} in ${site})`]);
  openActionDialog({
    title: `Switch over shard ${shard.shard}`,
    description: html('p', `${shard.primary} hands its role over without a gap. Writes wait for a moment.`),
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
const createShardButton = (label, shards, openDialog) =>
  shards.length > 0 && createOperatorButton(label, () => openDialog(shards));

export const createPauseButton = (label, shards) =>
  createShardButton(label, shards.filter((shard) => !shard.outbox_paused), openPauseDialog);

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
