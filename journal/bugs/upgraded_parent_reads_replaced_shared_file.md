# A parent that `3e673cad` had stored read a replaced shared file

Found by a tester (a model) of the operator's tools.

**Symptom.** After the upgrade, a task of that parent read a file that had been replaced since the capture, beside the old copy in its memory. The job succeeded.

**Cause.** The comparison needs the time of the capture, and skipped a description without one.

**Fix.** The daemon adds the time from the image's file setup, and the machine from its mounts, when it opens the image.

**Still open.** Such an image has no list of the files near its arguments, so it misses a swap for an older file. It also keeps the old profile's verdict, as for `blastn -task blastn`.
The profiles need the running process, so the verdict cannot be computed again, and refusing all such images would break the promise that stored data stays usable. The changelog has the step.

**Test.** `DescriptionMigrationTest`. The tester's script ran a real upgrade. The stored fixture cannot show the bug, since it is from another machine and reads only local files.
