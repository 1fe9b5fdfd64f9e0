# A job's second fork used upgraded packages

Found by a tester (a model) of the operator's tools.

**Symptom.** All hosts upgraded a package between two forks of a job, which succeeded with records of both versions.

**Cause.** The parent's host answered with the digest of its present packages, and not of those of the job's file instant.

**Fix.** If they have changed since that instant, it gives no digest. Hosts then get `/usr` from it, where a changed file fails the attempt.

**Test.** `OperatingSystemTest.DigestOfAnEarlierTimeIsUnknown`, and the tester's script.
