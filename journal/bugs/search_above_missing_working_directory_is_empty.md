# `grep -r` found nothing above a missing working directory

Found by a tester (a model), area `rfinal`.

**Symptom.** On a host without the working directory, a task's `grep -r` on the absolute path of a directory above it found nothing, and `map` exited 0.
If that path was a mount that the host lacks, `ls` and `find` found nothing either.

**Cause.** `grep` opens its argument as a file first, and a failed `open` counts only as a test for a directory. The placeholder of a missing mount can be listed by
root, but each process has its own, so the worker saw another device and took the directory for the task's private one.

**Fix.** A failed `open` for reading of a directory above the working directory counts as a listing. The listing of a placeholder is compared like any other.

**Remainder.** `grep -r ../other` and `find ../other` still skip a missing directory beside the working directory. That is the known issue
`task_misses_directory_outside_working_directory`. A failed `stat` above the working directory stays uncompared, since `realpath` and `mkdir -p` make such calls.

**Cost.** A job fails if a task lists a missing mount that has entries on the parent's host, even if its output does not depend on them.

**Test.** `test_search_above_a_missing_working_directory_fails_the_job`, seen to fail on the old code in all three cases.
