# A pending cancellation aborted a task in `lstat`

Found by a tester (a model), area `review_shim`, as a regression from logging that call.

**Symptom.** A C++ task ended with SIGABRT.

**Cause.** The log's `write` is a cancellation point, and `lstat` is `noexcept`. `stat` and `rename` had the same defect.

**Fix.** The shim disables cancellation while its own code runs.

**Test.** `test_shim_keeps_the_cancellation_points`, seen to fail without the fix.
