# A helper that only printed the first lane's path was refused

Found by a tester (a model), area `review_jobs`, as a regression from the fix of `static_helper_reads_only_first_lane`.

**Symptom.** With lanes, `busybox echo "aligning $1"` in a wrapper failed the job.

**Cause.** Each program without the shim that gets the path counts as a reader.

**Fix.** `basename`, `dirname`, `echo`, `expr` and `printf` are exempt, also as applets of BusyBox. For other helpers the
refusal stays. The tracer sees their opens, but `docker run` opens nothing: its daemon would read one lane, with status 0.

**Test.** `test_first_lane_can_be_the_label_of_a_text_tool`, seen to fail on the old code. The script remains, with `date`.
