# `start-host.sh --new-pool` failed when it was repeated

**Found by.** A tester (a model), area `administration`, as a lead.

**Symptom.** The script promises to restart whatever has ended, but stopped at `store init`.

**Cause.** It ran that command although the member had data.

**Fix.** It runs it only for a member without data.

**Test.** A second call in `tests/local/test_bundle.py`. It was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
