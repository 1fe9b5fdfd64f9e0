# A sorted job took its files from a lost run

Found by a tester (a model) of the data path, with a program that subsamples at random.

**Symptom.** After the loss of two hosts, the BAM file had the records of the repeated runs, and the collected files were those of the lost ones. `map` exited 0.

**Cause.** A task's files were consumed once, at its first result.

**Fix.** After a repeated task, the job deletes its merged and collected files, and builds them again from all tasks' current job files, beside the merge.
A merged file that is a FIFO cannot start over. That job fails if the repeated task has other records.

Failing every such job was rejected, since a lost host must only delay it. Merging the files only at the end would report an unmergeable file hours late.

**Cost.** After a loss, the controller reads all tasks' files a second time. A sorted job with such files keeps each task's details, up to 128 KiB, in memory.

**Tests.** `test_sorted_job_takes_its_files_from_the_repeated_runs`, and `OutputHistoryTest.OutputIsExactAfterAnyFaultsAndCrashes`.
