# After a late reply, `pay` confirmed a refused file by itself

**Found by** a model, testing the clients.

**Symptom.** A paid file was sent again under another run ID, and the router paused for 2.2 s during the seal. `pay` exited with 0, and 20,000 of 20,000 workers were paid twice.

**Cause.** Three steps each took an absence for proof. The router resent the seal, and the primary, which had forgotten its verdict, began a new comparison and cleared the findings. The listing then returned an empty last page.
`pay` confirms a file whose findings are all answered by options, which is true of no findings.

**Fix.** Each step is changed, and any one would have stopped the payment.

- `pay` confirms only after it has read as many answered findings as the refusal counted.
- A file without a verdict has no listing, and gets 409.
- A seal carries a random ID that its copies share, and the primary keeps a refusal for 10 s. A copy gets that verdict, and consumes none. This also ends the endless restarts of a seal on a slow link.

**Rejected.** Keeping the refusal for every equal request: a client that closes a run and seals again must get a new comparison. Putting the ID into the message `Seal`: a 0.7.0 primary compares those, so it would never have delivered the verdict of a long comparison.
A `confirmation` parameter on the listing: the count and the digest together already need two changes of the findings between three comparisons of one upload.

**Other places.** Every `allMatch` and `noneMatch` of the command line and the SDK was read. No other one confirms anything on an empty stream.

**Cost.** One random number for each seal. A program that lists the findings of an unsealed file now gets 409.

**Tests.** `PayConfirmationTest`, `SealVerdictTest`.
