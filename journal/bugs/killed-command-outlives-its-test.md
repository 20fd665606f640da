# A test's directory could not be deleted

**Found by** a model, running all tests.

**Symptom.** In one full run, JUnit failed to delete the temporary directory of `ClusterCommandsIT.leavesNoProcessWhenUpIsKilled`.

**Cause.** Inferred, and not reproduced. The test killed `cluster up`, and waited only for that command's children. After SIGTERM the command outlives them, and was presumably still writing into the directory.

**Fix.** The test also waits for the command's exit. No assertion changed.

**Cost.** None.

**Test.** The test itself. No test forces the race.
