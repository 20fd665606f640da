# `pay --report` omitted declined rows

**Found by** a model, testing pay runs.

**Symptom.** Without `--wait`, `pay` exited with 4 for a declined, cancelled or uncertain row, and its report was empty.

**Cause.** `RowResults` only counted what was unusual about a committed row.

**Fix.** It keeps those rows in a temporary file, and reports them unless `--wait` does. The exit code now follows from the reported rows alone.

**Cost.** `problem_count` in the JSON output includes them.

**Test.** `PayRunOutcomeIT`, in `followReplacementsOfARepeatedFile`.
