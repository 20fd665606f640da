CREATE TYPE payout_state AS ENUM ('pending', 'paid', 'declined');

-- The free space lets the one update of each row stay on its page, so that it changes no index.
CREATE TABLE payout (
    position        bigint GENERATED ALWAYS AS IDENTITY,
    amount_minor    bigint NOT NULL,
    created_at      timestamptz NOT NULL DEFAULT now(),
    updated_at      timestamptz NOT NULL DEFAULT now(),
    state           payout_state NOT NULL DEFAULT 'pending',
    idempotency_key text PRIMARY KEY,
    account_id      text NOT NULL,
    currency        text NOT NULL,
    routing_number  text NOT NULL,
    account_number  text NOT NULL,
    holder_name     text NOT NULL,
    reference       text,
    receipt_id      text,
    pay_run_id      text
) WITH (fillfactor = 45, autovacuum_enabled = off);
CREATE INDEX ON payout (account_id, position);
CREATE INDEX ON payout (pay_run_id, position) WHERE pay_run_id IS NOT NULL;

CREATE TABLE account_total (
    pending_count   bigint NOT NULL DEFAULT 0,
    pending_amount  bigint NOT NULL DEFAULT 0,
    paid_count      bigint NOT NULL DEFAULT 0,
    paid_amount     bigint NOT NULL DEFAULT 0,
    declined_count  bigint NOT NULL DEFAULT 0,
    declined_amount bigint NOT NULL DEFAULT 0,
    account_id      text,
    currency        text,
    PRIMARY KEY (account_id, currency)
) WITH (fillfactor = 70, autovacuum_enabled = off);

-- One row for each transaction that created payouts.
CREATE TABLE outbox (
    id   bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    keys text[] NOT NULL
) WITH (vacuum_truncate = off);

-- The payouts that may have reached the provider. The row commits before the send, so a crash repeats none.
CREATE TABLE outbox_batch (
    id   bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    keys text[] NOT NULL
) WITH (vacuum_truncate = off);
ALTER TABLE outbox ALTER keys SET STORAGE EXTERNAL;
ALTER TABLE outbox_batch ALTER keys SET STORAGE EXTERNAL;
