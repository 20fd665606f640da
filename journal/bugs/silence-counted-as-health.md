# `status --strict` said OK while nothing could fail over

**Found by** a model, testing storage and coordinators.

**Symptom.** Three coordinators were cut from each other, which `status` reported, and were then restarted. `status --strict` printed OK, and a killed primary was not replaced.
The same held while the fsyncs of the standby and of two coordinators blocked for minutes, although a delay of 200 ms was reported.

**Cause.** Both checks spoke only once the work that they watched had begun or ended. A coordinator registered its condition after its admission to the ensemble, and the disk's monitor took a
sample when an fsync returned. The monitor also ended for good at its first error.

**Fix.** A coordinator reports `coordinator_without_quorum` from its first answer until its member is connected. The disk's monitor starts before the service, survives errors, and reports
`disk_stalled` when no probe has succeeded for 10 s. Routers count such a process as no standby and no voting coordinator. The time runs from the start of an unfinished probe and not from
the last success, which would blame the disk after every pause of the process.

**Cost.** None in normal operation.

**Tests.** `ProcessConditionsTest`, `AssessmentTest.countsNoProcessWithAStalledDiskForAFailover`, `HealthIT.namesACoordinatorThatRestartsWithoutItsPeers`.
