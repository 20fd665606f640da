# One full witness made the primary resend without pause

**Found by** a model, testing failovers on real processes.

**Symptom.** With one witness full and two that had room, the primary wrote 490 MB/s and used 85% of a core, at under 10 payouts a second.

**Cause.** Each refusal rewound the link, and each round sent its window of up to 16 MiB again.

**Fix.** A witness reports what it has room for, and the primary applies the witness's own rule before it sends chunks. A refill from another witness, which must reach the full witness to trim it, waits 500 ms after a refusal.

**Cost.** None.

**Test.** `WitnessSpaceTest.sendsNoChunksToAFullWitnessThatCommitsDoNotNeed`.
