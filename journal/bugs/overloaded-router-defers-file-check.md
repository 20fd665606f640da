# One 503 of a router let a part of an invalid file through

**Found by** a model, reading the pay command.

**Symptom.** A router refused the check of a file as `overloaded`. `pay` checked each batch again before sending it, so no row was paid twice. But it sent the valid rows of a file that it should have refused whole.

**Cause.** Only a request without a reply was repeated. Any 503 was taken for one shard's outage.

**Fix.** The check is also repeated if the router has refused it for every row of a batch. Errors of only some rows still defer those rows, because one overloaded shard must not stop the others.

**Test.** `CancelledRunCheckTest.refusesWholeFileAfterRouterWasOverloaded`.
