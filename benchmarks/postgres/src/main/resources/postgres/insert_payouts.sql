-- Every statement locks the totals in key order, which prevents deadlocks.
WITH created AS (
    INSERT INTO payout (idempotency_key, account_id, amount_minor, currency, routing_number, account_number, holder_name, reference, pay_run_id)
    SELECT * FROM unnest($1::text[], $2::text[], $3::bigint[], $4::text[], $5::text[], $6::text[], $7::text[], $8::text[], $9::text[])
    ON CONFLICT DO NOTHING
    RETURNING idempotency_key, position, created_at, account_id, currency, amount_minor
), totals AS (
    INSERT INTO account_total AS total (account_id, currency, pending_count, pending_amount)
    SELECT account_id, currency, count(*), sum(amount_minor) FROM created GROUP BY 1, 2 ORDER BY 1, 2
    ON CONFLICT (account_id, currency) DO UPDATE
    SET pending_count = total.pending_count + excluded.pending_count,
        pending_amount = total.pending_amount + excluded.pending_amount
), queued AS (
    INSERT INTO outbox (keys) SELECT array_agg(idempotency_key) FROM created HAVING count(*) > 0
)
SELECT idempotency_key, position, created_at FROM created
