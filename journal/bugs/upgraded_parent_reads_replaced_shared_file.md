# A parent that `3e673cad` had stored read a replaced shared file

Found by a tester (a model) of the operator's tools.

**Symptom.** After the upgrade, a task of that parent read a file that had been replaced since the capture, beside the old copy in its memory. The job succeeded.

**Cause.** The comparison needs the time of the capture, and skipped a description without one.

**Fix.** The daemon adds the time from the image's file setup, and the machine from its mounts, when it opens the image.

**Still open.** Such an image has no list of the files near its arguments, so it misses a swap for an older file. It also keeps the old profile's verdict, as for `blastn -task blastn`.
The profiles need the running process, so the verdict cannot be computed again, and refusing all such images would break the promise that stored data stays usable. The changelog has the step.

**Test.** `DescriptionMigrationTest`. The tester's script ran a real upgrade. The stored fixture cannot show the bug, since it is from another machine and reads only local files.

**Fixes that are left for the verdict, and were not tried.** `MigrateProgramDescription` could clear it, so that each job needs `--assume-independent` and gets the split check. That refuses the unchanged jobs of every aligner after the upgrade.
Or a task could describe its restored process, for the current profiles to judge before the first real task. That needs a new kind of task, and a fixture from that build. The stored command does not suffice: it is truncated, and can be a script.
An image that stores the forked process's arguments would let every later release judge it again.
