// Calls a running router through a client whose paths, parameters and types are generated from docs/openapi.yaml.

import assert from 'node:assert/strict';
import test from 'node:test';
import createClient from 'openapi-fetch';
import type { components, paths } from './generated/api.js';

const client = createClient<paths>({
  baseUrl: process.env.PAYOUTDB_URL,
  headers: { Authorization: `Bearer ${process.env.OPERATOR_TOKEN}` },
});

const request = {
  idempotency_key: 'typescript/2027-01-15 Zoë',
  account_id: 'typescript-worker',
  amount_minor: 215075,
  currency: 'USD',
  destination: { routing_number: '011000015', account_number: '000123456789', holder_name: 'Zoë Example' },
} satisfies components['schemas']['PayoutRequest'];

test('reads its own write with the session token', async () => {
  const written = await client.POST('/v1/payouts', { body: request });
  assert.equal(written.response.status, 201);

  const read = await client.GET('/v1/payouts/{idempotency_key}', {
    params: {
      path: { idempotency_key: request.idempotency_key },
      query: { max_staleness_ms: 60_000 },
      header: { 'Session-Token': written.response.headers.get('Session-Token') ?? undefined },
    },
  });

  assert.equal(read.data?.amount_minor, 215075);
  assert.equal(read.data.destination?.account_number, '****6789');
  assert.deepEqual(read.data.commit, written.data?.commit);
});

test('gets typed results and errors', async () => {
  const conflicting = { ...request, amount_minor: 1 };

  const batch = await client.POST('/v1/payout-batches', { body: { payouts: [request, conflicting] } });
  const single = await client.POST('/v1/payouts', { body: conflicting });

  assert.equal(batch.data?.results[0].payout?.replayed, true);
  assert.equal(batch.data.results[1].error?.code, 'idempotency_conflict');
  assert.equal(single.error?.outcome, 'not_committed');
});

test('follows cursors', async () => {
  const shards: number[] = [];
  let cursor: string | undefined;
  do {
    const { data } = await client.GET('/v1/gap-ledgers', { params: { query: { limit: 1, cursor } } });
    assert.ok(data);
    shards.push(...data.data.map((ledger) => ledger.shard));
    cursor = data.next_cursor ?? undefined;
  } while (cursor);

  assert.deepEqual([...new Set(shards)], [0, 1]);
});
