# Origin tags

## Problem

After a restore, a shard knows a lost payout only from its receipt. Six wrong answers had that one cause: **a receipt does not say where it came from.**

| The receipt does not name | Wrong answer |
|---|---|
| Its sender | Another system's payments were rebuilt as payouts, once the restore had lost that system's declaration. |
| | After a change of bank during a full stop, another system's receipts started a restore. |
| | So did another system's early return under the key of an unsent payout. |
| Its request | If the bank had replaced `reference`, the unchanged rerun was a conflict. |
| Its pay run | A wholly lost run that got new rows lacked `may_omit_payouts`. |
| | Every earlier run had that flag until the last rebuilt payout was submitted again. |

## No rule can decide them without a tag

Each case has a twin with the same surviving state and the same log at the bank, and the opposite right answer.

| Case | Twin |
|---|---|
| Another system paid key k after the backup | This cluster paid k after the backup. |
| The disks are current, and the new bank has another system's receipts | The disks are from before the change, and the cluster paid at the new bank. |
| Another system paid k, and the return came first | The disks are old, and this cluster paid k. |
| The bank replaced "Wages" with "PPD 0042" | The lost request had "PPD 0042", and another wage reuses its key. |
| The rebuilt payout belongs to run A | It belongs to run B, or to none. |

So at a bank that echoes nothing more, the cluster keeps the answer that pays nobody twice. `docs/guarantees.md` states that once, and the tests that show it are still expected to fail.

## Decision

A payout carries 36 hexadecimal digits: hashes of the cluster ID, of the request and of the pay run. One rule uses them: **where the bank echoes tags, a receipt belongs to what its tag names.**

The shard appends the tag when it hands a batch over, because it has both hashes' inputs in the evidence. No stored body has it, so request hashes are unchanged.

| When to send it | Why not |
|---|---|
| Always | A bank that refuses unknown fields would leave every payout `uncertain` after the upgrade. |
| In `metadata` or `reference` | The first is private by default. The worker sees the second, and banks rewrite it. |
| Learn from the first receipts whether the bank echoes | It needs the risky send above, and knows nothing about a new bank, which is one of the cases. |
| A field of the topology | Each machine's file may differ, and a restore may use a later file than the lost payouts did. |
| **When the bank states `Echoes-Origin`** | Chosen, as for the lag bound. |

## A missing tag is the dangerous evidence

Taking an own receipt for a foreign one would hide old disks. So the absence of a tag counts only if the lost records must have sent tags:

- The bank states the echo now.
- It did not lack that statement at the surviving state's last reading. A statement that first appears while a ledger is open counts only after the sign-off.
- The surviving state has a signed-off ledger of release 0.7.0 or later. A backup of an earlier release may have lost payouts without tags.
- No receipt of a tagged batch has appeared without its tag. `check-adapter` tests that too.

A bank that the surviving state has never read is trusted, because a shard reads a bank's log before it sends. A damaged tag or an invalid entry is never foreign. If the rule errs nevertheless, the receipt is
unexplained: its key is still never sent, and `status` reports it.

The first design kept one flag, "the bank echoes". By reading, the restore's own first scan would have set it, and its second scan would then have dropped the untagged payouts of a 0.6.1 backup. The second and third conditions replaced it.

## Cost

57 bytes of JSON in each request and receipt, about 15%, and only at a bank that asks for them. That was not measured. The simulated provider does not ask by default, because tests imitate a lost payout by posting it to the provider.
No code was deleted: `EchoedReferences` and the count of all rebuilt payouts remain for other banks.

## Tests

`OriginTagTest`, and half of the random runs. The two tests of pay runs in `BackupIT` were expected to fail, and now pass with a provider that echoes. The simulation's check that a committed payout was sent now compares a rebuilt payout's tag with the client's request.
