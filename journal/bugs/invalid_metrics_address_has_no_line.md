# An invalid `metrics_address` was reported without its line

**Found by.** A tester (a model), area `operations`. Scripts: `invalid_metrics_address_has_no_line.sh`.

**Symptom.** The daemon registered, and then exited with "change metrics_port".

**Cause.** The setting was not validated.

**Fix.** It is resolved when the file is read, if `metrics_port` is set.

**Test.** `DaemonConfigTest.NamesTheLineOfAnInvalidMetricsAddress`. It was not run on the old code; the
script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
