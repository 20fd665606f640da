-- There is one dispatcher, with one claim in flight.
WITH claimed AS (
    DELETE FROM outbox WHERE ctid = ANY (ARRAY(SELECT ctid FROM outbox ORDER BY id LIMIT 1000)) RETURNING keys
), batch AS (
    INSERT INTO outbox_batch (keys) SELECT array_agg(key) FROM claimed, unnest(keys) AS key HAVING count(*) > 0
    RETURNING id, keys
)
SELECT idempotency_key, account_id, amount_minor, currency, routing_number, account_number, holder_name, reference, batch.id
FROM batch JOIN payout ON idempotency_key = ANY (batch.keys)
