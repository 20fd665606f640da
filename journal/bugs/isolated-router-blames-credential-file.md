# An isolated router blamed its credential file

**Found by** a model, testing restores.

**Symptom.** A router that started without reaching the coordinators answered "This router cannot read its credential file". The file was intact.

**Cause.** It rightly accepts no token until it has read the cluster's revocations. That refusal, and its condition's remedy, shared their texts with an unreadable file.

**Fix.** Both now name the coordinators. The codes are unchanged.

**Test.** `ApiServerTest.namesTheCoordinatorsUntilTheRevocationsAreRead`.
