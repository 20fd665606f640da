WITH settled AS (
    UPDATE payout SET state = receipt.result::payout_state, receipt_id = receipt.id, updated_at = now()
    FROM unnest($2::text[], $3::text[], $4::text[]) AS receipt (key, id, result)
    WHERE idempotency_key = receipt.key AND state = 'pending'
    RETURNING account_id, currency, amount_minor, state
), totals AS (
    INSERT INTO account_total AS total (account_id, currency, paid_count, paid_amount, declined_count, declined_amount)
    SELECT account_id, currency,
        count(*) FILTER (WHERE state = 'paid'), coalesce(sum(amount_minor) FILTER (WHERE state = 'paid'), 0),
        count(*) FILTER (WHERE state = 'declined'), coalesce(sum(amount_minor) FILTER (WHERE state = 'declined'), 0)
    FROM settled GROUP BY 1, 2 ORDER BY 1, 2
    ON CONFLICT (account_id, currency) DO UPDATE
    SET pending_count = total.pending_count - excluded.paid_count - excluded.declined_count,
        pending_amount = total.pending_amount - excluded.paid_amount - excluded.declined_amount,
        paid_count = total.paid_count + excluded.paid_count,
        paid_amount = total.paid_amount + excluded.paid_amount,
        declined_count = total.declined_count + excluded.declined_count,
        declined_amount = total.declined_amount + excluded.declined_amount
)
DELETE FROM outbox_batch WHERE id = $1
