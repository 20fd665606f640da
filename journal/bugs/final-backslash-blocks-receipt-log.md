# A backslash at the end of a reply's last string blocked the bank's log

**Found by** a model, testing the [fix for broken entries](broken-entry-blocks-receipt-log.md).

**How it showed.** A page whose last string ended in an unescaped backslash failed at every read, so a shard that had to read the log sent nothing.

**Cause.** The backslash escapes the closing quote, so the text equals a reply that is cut inside a string. A cut reply must fail, because its missing receipts would count as unsent.

**Fix.** The text cannot tell the two apart, but HTTP can: a cut reply with `Content-Length` or chunks already fails in the client. For such a reply, the entry now becomes an invalid receipt, like other
broken ones. `audit` had the same repair, and both now use `MalformedJson.readCompleteReply`.

**Cost.** That payout needs an operator. A reply that only the connection's end delimits still fails, because it may be cut.

**Tests.** `ProviderJsonTest.readsAReplyWhoseLastStringEndsInABackslash` and `HttpBankProviderTest.readsALogWhoseLastStringEndsInABackslash`.
