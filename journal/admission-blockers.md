# One admission check with typed blockers

## Problem

Ten predicates, in 26 files, decided what a shard permits. Each caller combined them itself. Three decisions compared English sentences:
the state machine compared a ledger's sign-off blocker with a constant to defer a cancellation, `pay` searched an error's text to decide whether to
wait, and the console searched for `withhold_keys` and `provider.retired`. Rewording a message would have changed a replicated transition.

## Options

| Option | Result |
|---|---|
| Keep the predicates, and replace only the three comparisons | The smallest change. Every new reason to refuse, such as a rebuild of pay files, would still have to be added to each caller's combination. |
| Sealed blocker records with their own data | Only one blocker has data, the number of contradictions. They would need a second, parallel Protobuf form to reach the router. |
| **One Protobuf enum, and a table from operation to the blockers that stop it** | Chosen. A ledger lists its blockers once. `ShardAdmission` maps seven operations to sets of them, and the same value travels to the client. |

Writing the table showed that the old predicates were nested sets of one list: rows unreadable, known data loss, possible data loss, and everything.
Only two rules did not fit: an upgrade from data format 1 may take new keys during its restore check, and a node's local damage stops reads and
writes but must not affect a cancellation or a send, because transitions ask about those and must give one result on every node.

The conditions of the primary's process, such as a lost witness quorum or overload, stay in `WriteRefusal`. They are not part of the replicated state.

## Cost

A shard without an open ledger answers with one test of an empty list, as before. Nothing was timed.
