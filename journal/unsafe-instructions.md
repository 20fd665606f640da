# Instructions that safety depended on

**Problem.** The documents had warnings and required orders of steps. Where ignoring one gives a wrong result without an
error, the warning is no fix. Each was reread with that question.

## The send deadline

A promotion waits out a silent gateway's `send_deadline_ms`, and took that value from the new primary's own settings. The
documents said to lower it on the gateways first. Even that was not enough: a pull that is already open keeps its old deadline. In
`waitsOutTheDeadlineOfABatchAfterTheSettingWasLowered`, all processes change at once, and the gateway sent after the promotion.

| Option | Verdict |
|---|---|
| Forbid a change while the cluster runs | Restarted processes differ in the same way. |
| Wait for the largest value that this node has seen | A restarted node has seen only the new one. |
| The primary dictates the deadline in the handover | It works, but the gateway times a pull from before any handover, so it would have two deadlines. |
| The pull states the gateway's deadline, and the batch records it | Chosen. It costs 3 bytes a batch, and the gateway is unchanged. |

A batch of an earlier release has no deadline, and the node's setting applies. So it does to an overdue batch, whose deadline
has passed: otherwise one batch of a dead gateway with a long deadline would delay every later promotion.

On a local cluster, with a stopped gateway that held a batch and the setting lowered from 12 s to 1 s, the promotion was
reported after 12.6 s.

## Others that were fixed

| Instruction | What ignoring it did | Fix |
|---|---|---|
| Never format a replacement | Two formatted witnesses and a lagging third formed a seal quorum without acknowledged payouts. | A formatted witness without a promise counts as empty if another has records. Another's *promise* would be the wrong evidence: a power loss during a new cluster's first seal would leave two witnesses empty. I used it at first while the third witness does not answer, and random seed 471 found just that stall. Such a witness now waits for the third. |
| A removed process is rejected | The whole file was rejected, so removing an exposed process and revoking its certificate revoked nothing. | The revocations of a valid file always apply. |
| An open connection stays until it fails | A node kept using a replaced witness that was still alive, while others used its successor. Not reproduced as a loss. | A connection closes when its peer's address changes. |
| Withdraw a declaration after the region is back | Nothing showed a forgotten one, and the witnesses keep no evidence for that region. | An alert. An automatic withdrawal was rejected: it would overrule an operator who declared a flapping site lost, and fill the witnesses. |

## Those that remain

| Instruction | Why no process can enforce it |
|---|---|
| Never restore two witnesses from backups | Their disks are valid earlier states, and the third may lag just as far. |
| The statements of a forced failover, a fence confirmation and a resolution; `provider_request_bound_ms`; a 429 is unread | They are facts about the bank or a dead site. |
| A witness has its own machine, and `site` is true | A process cannot see what else runs on its host, or where that is. |
| Copy the topology and the credentials to every machine | There is no central configuration, by design. |
| Format only one coordinator of a lost quorum | `format` cannot tell a survivor that is down from none. The witnesses keep the epochs, so no payout is lost. |
| Upgrade orders | A released program cannot be changed. |
