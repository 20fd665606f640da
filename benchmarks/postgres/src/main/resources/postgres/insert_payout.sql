WITH created AS (
    INSERT INTO payout (idempotency_key, account_id, amount_minor, currency, routing_number, account_number, holder_name, reference)
    VALUES ($1, $2, $3, $4, $5, $6, $7, $8)
    ON CONFLICT DO NOTHING
    RETURNING idempotency_key, position, created_at
), totals AS (
    INSERT INTO account_total AS total (account_id, currency, pending_count, pending_amount)
    SELECT $2, $4, 1, $3 FROM created
    ON CONFLICT (account_id, currency) DO UPDATE
    SET pending_count = total.pending_count + 1, pending_amount = total.pending_amount + excluded.pending_amount
), queued AS (
    INSERT INTO outbox (keys) SELECT ARRAY[idempotency_key] FROM created
)
SELECT * FROM created
