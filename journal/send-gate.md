# One gate before every send

**Problem.** The wait after an outage was one commit position, set only if a payout was pending, and ended by a read of one bank or by a timeout. Held payouts, replacements, a replaced bank and a shard that was down each escaped it. The trial payout had its own path.

**Rule.** `SendGate` judges a wage's whole chain, for every batch that is handed over. `OutageReads` keeps each read that is still missing, with the wages that it holds.

| Question | Option | Result |
|---|---|---|
| A pause without pending payouts | Treat it like any other | Not built. A failover within five minutes would stop new payouts too, and `status` would be critical after each idle pause. |
| | **Hold only the existing wages, and commit that position** | It is reported only once a payout waits. |
| A failover just after a resume | Change how the resume is applied | It needs the next cluster version, and so leaves a double payment until the finalization. |
| | **Commit the hold when the pause is applied** | That record precedes the resume in the log. It costs one record for each pause. |
| A shard that does not answer | Wait for it with everything | One dead shard would stop all. |
| | **After 15 s, hold only the wages whose keys it has claimed** | The delay saves a scan of the backlog for each of 40 answers. |
| A bank that never answers again | Its removal from the topology files waives it | A forgotten `retired` entry would pay twice. |
| | `ledger waive-bank` | It needs an open ledger, and makes every pending payout uncertain. |
| | **`configuration confirm no_manual_deliveries=ID`** | It is recorded like any action, and changes no row. The ID names the wait, so a delayed repetition ends no later one. |

The new fields are inside `OutageSigns`, which 0.7.0 stores without reading them. So followers of both releases have equal states. A primary of 0.7.0 drops them at its next update, and has its own faults.

## Delays

| Case | Before | Now |
|---|---|---|
| A held run or a replacement, after a pause or an outage | None | Until one lag bound after its end, and a read |
| A shard without batches, after an outage of submissions | None | One lag bound, and a read |
| Earlier payouts, after a change of bank during the wait | None | Until the old bank's log is read |
| Payouts whose key's shard is down, after a pause or an outage | 15 s | Until that shard has read the log |
| An ordinary failover | None | None |
