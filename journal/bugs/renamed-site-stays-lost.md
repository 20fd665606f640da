# A lost site that was rebuilt under another name stayed lost

**Found by** a model, following the runbook on real processes.

**Symptom.** `status --strict` kept failing with "The site is declared lost", and its remedy got "There is no such site". The same test found another failing remedy: `status` advised `configuration confirm --all` for the field of one node, which every other shard refuses.

**Cause.** The API knew only the topology's sites, and the coordinators report every stored declaration.

**Fix.** A lost site is listed, and can be withdrawn, also if the topology lacks it. The advice for a node's field names its shard.

**Cost.** None.

**Test.** `RenamedSiteTest`. The changed advice has no test.
