# Deletions of the parent's files were applied early, or never

Found by a tester (a model), area `followup_map` and `map_programs`. Scripts:
`child_of_task_deletes_parent_temporary_files`, `star_temporary_directory_stays`.

## Symptom

A task's `rm -rf` deleted the parent's temporary index for the later tasks. STAR's `--outTmpDir` stayed with
`--outReadsUnmapped Fastx`.

## Cause

Only the task's own process had a channel to defer a deletion. For a file that was open at the fork point, a task
deleted only its private copy.

## Fix

Deletions go to the task's file log (`index_opened_after_fork.md`), which children reach too. Deleting a private copy
also schedules its original. A statically linked child still deletes at once.

## Test

`test_deletion_by_child_of_task_waits_for_the_end_of_the_job` and
`test_star_removes_temporary_files_that_were_open_at_the_fork_point` in `tests/pool/test_map_tasks.py`. I saw the new
cases fail with the programs of 0.4.0.
