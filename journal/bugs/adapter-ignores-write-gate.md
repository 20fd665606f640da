# An adapter that ignored the write gate paid twice

**Found by** a model, testing custom adapters.

**How it showed.** An adapter overrode the `submit` that takes a `WriteGate`, and sent without asking. After a 504 it truthfully returned `Unknown`, and all 50 payouts were sent again.

**Cause.** The gateway takes a request without a permission for unwritten. It would also have attested it as abandoned during a slow reply, and so would the recorders after a crash.

**Fix.** `GuardedBankProvider` gets the permission itself, before a custom adapter sees the payouts. The adapter's gate then permits at once.

**Not built.** Keeping `Unknown`, or a check in `check-adapter`. Neither stops the attestation while the request is in flight.

**Cost.** A custom adapter now encodes its request after the grant, so a crash in that time leaves the request uncertain.

**Test.** `GuardedBankProviderTest.passesThePayoutsToTheAdapterOnlyAfterThePermission`.
