# `map` misread an earlier daemon

Found by a tester (a model), area `operator`.

**Symptom.** Between an upgrade from 0.5.0 and the restart of the daemon, `map` waited 30 s and then reported a message that is too large.

**Cause.** The admin protocol had gained the calls for jobs, but kept its version.

**Fix.** The version is raised, and so is that of the protocol between daemons, whose descriptors and job records have changed too. Against a daemon of `3e673cad`, the tester's script now gets an error that names both versions. It was not run against 0.5.0 again.

**Test.** `NamesBothProtocolVersionsOnAMismatch` covers the refusal. No test fails without the new number, since that needs an earlier installation.
