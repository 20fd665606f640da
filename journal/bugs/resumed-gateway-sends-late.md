# A resumed gateway sent after the promotion

**Found by** a model, reading the manual's assumptions.

**How it showed.** The monotonic clock stops while a host is suspended. So a resumed gateway wrote a batch whose send deadline had long passed for the new primary.

**Cause.** The deadline was on that clock alone.

**Fix.** It is on the wall clock too, and the earlier one counts: in the queue, at the write grant, and just before the first byte. A wrong wall clock can only abandon a batch,
which is then sent again. `CLOCK_BOOTTIME` would need a native call, and also stops in a virtual machine whose pause is hidden from it.

**What remains.** If a pause stops both clocks, or begins between the last check and the write, the process cannot know of it. The payouts are `uncertain` meanwhile, and arrive once.

**Cost.** A forward step of the wall clock abandons the unwritten batches once.

**Test.** `GatewayTest.writesNothingAfterASuspensionBeyondTheSendDeadline`. No real host was suspended.
