# An output in transit was reported as lost

**Found by** a tester (a model), area `core`.

**Symptom.** The parent got `-EHOSTDOWN` 3 s after the last clone had exited, while its output was still arriving.

**Cause.** A worker without a free thread counted as inactive.

**Fix.** It is active while it sends, and for 3 s after that.

**Test.** `test_output_that_is_in_transit_at_the_exit_of_its_clone_arrives`. Seen to fail on the old code.
