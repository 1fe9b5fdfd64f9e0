# Three regressions of this release's checks of programs

Found by a tester (a model), area `review_map`. Scripts: `collected_output_is_refused_as_no_output`,
`task_cannot_delete_its_own_hard_link`, `static_launcher_makes_resident_parent_refuse_second_job`.

## Symptom

A program that writes only collected files was refused for a large input. `rm -r` of a task's temporary directory failed
if that held a hard link to an old file. A resident parent behind `busybox env` refused its second job.

## Cause

The refusal of a sample without output ignored collected files. A deletion was deferred by the inode's age, now also in
children. All arguments of a program without the shim counted as loaded, also the aligner's output paths.

## Fix

Files count as output. A deletion in a directory that is younger than the task is not deferred. Of a launcher that
passes the input on, only script texts are searched for files.

## Test

`test_collected_files_count_as_output`, `test_task_can_delete_its_link_to_an_older_file` and
`test_arguments_of_a_launcher_without_the_shim_do_not_count`. I saw them fail before this change.
