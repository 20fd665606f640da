# What new testers found while 0.8.0 was made

The number of new bugs that fresh testers find shows whether the system is converging. Every tester was a model that had written none of the code, and showed each find on real processes with a script and a control.
They shared one machine with the fixes' builds, at a load average of 100 to 250 on 32 cores, so none could judge a time limit.

## The first group

| Tester's part | Build | Minutes | Paid twice | Paid wrongly or never | Wrong answer | Other |
|---|---|---|---|---|---|---|
| Reads, tokens, fencing and wrong clocks | 0.7.0 | 45 | 3 | 0 | 2 | 0 |
| The SDK through proxies; credentials | 0.7.0 | 40 | 0 | 3 | 3 | 6 |
| Restores, rollbacks and salvage | 0.7.0 | 50 | 3 | 1 | 2 | 0 |
| The fixes of outages and receipts | 1e8e87e3 | 35 | 5 | 1 | 0 | 0 |
| The fixes of pay files | 1675c800 | 35 | 9 | 0 | 2 | 2 |
| The fixes of ACH files | c44f5a3f | 25 | 3 | 0 | 0 | 1 |

That is 46 finds, of which 23 pay twice. It is not converging yet: the testers of the fixes found more double payments than those of 0.7.0. Most were further inputs of a kind that had just been fixed, and three were regressions.
The fixes of those 23 later finds had no further tester. Neither had the fixes of rollbacks, session tokens at the home shard, large chunks and proxies.

The first tester checked 568,000 requests and 19 promotions of 0.7.0 against its own checker, at 1,200 to 1,700 requests a second. That covered the promises on acknowledgements, ledgers, reads, tokens and fencing.
It left out the time limits, and the promises on pay files, employers, disks, backups, upgrades, operators, security and the bank.

## Leads that nobody ran

- A forced failover or a restore of one shard may lose a forwarded receipt without the employer's prefix.
- `no_manual_deliveries=ID` keeps its ID across a second pause within one wait.
- If the only pending payout is a correction that is held during an outage of submissions, no trial payout starts until other traffic arrives.
- `pay FILE.jsonl` is exempt from the checks of replacements, keys and claims. A rebuilt hold counts an original and its amendment.
- `split` is compared case-sensitively. `reissue --dry-run` exits with 0 despite a refusal.
- After the upgrade, a file that was `pended` and then `accepted` raised a false alarm once. An ACH `duplicate` followed by a return lets the replacement go out.
- A node that reveals a rollback late raises `abandoned_history`, but the lost cancellations that it knows are not applied.
- `ResendProofs` and `ReceiptRereader` compare different machines' wall clocks. An export's token does not cover its rows.
- After a power cut with the other shard down, a payout that had been paused was not sent within 3 s of the resume.
