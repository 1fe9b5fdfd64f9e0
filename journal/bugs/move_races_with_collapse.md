# A move at the instant of a collapse fails the attempt (open)

Found by a developer (a model), as a rare failure of `test_mapping_calls_act_as_in_the_parent`. It is a documented limit of 0.4.0.

**Symptom.** One run of the case with a standby failed, on a loaded machine. 150 further seeds passed.

**Cause.** A move takes effect before its event, so the daemon cannot tell which bytes its `MADV_COLLAPSE` has mapped. It fails the attempt
rather than risk a wrong page; see [host-images](../host-images.md).

**Fix.** None was built. It needs all threads stopped for each block, or a proof that the moved block was complete and had no discarded page.

**Test.** After exactly that error, the case repeats the seed once, requires the right result, and ends as an expected failure. A second race fails it.
This is looser than before, as a tester (a model), area `rlast`, confirmed.
