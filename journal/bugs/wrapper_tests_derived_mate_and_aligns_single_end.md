# Tests for a file's existence, and further uses of the substitute, went unseen

Found by a tester (a model), area `review_map`. Scripts: `wrapper_tests_derived_mate_and_aligns_single_end`,
`task_misses_file_that_it_tests_with_stat`, `derived_sample_name_overwrites_earlier_report`,
`static_step_reads_empty_input_through_link`.

## Symptom

With status 0, a wrapper aligned only one mate after `[ -f ]` on a derived path, a task skipped an optional file that
its host lacked, two samples wrote `reads_1.summary`, and a static step read the substitute through a link.

## Cause

The shim saw only opens, and the substitute was recognized only by its whole name.

## Fix

A failed `stat` or `access` is treated like a failed open, except for `lstat`, Python sources and paths that the task
then writes. A merged file with the substitute's stem is refused unless the command or the inputs have that stem.
Arguments are compared by inode. A name that is cut down to `reads` still cannot be told from one that the user chose.

## Test

New cases of `test_derived_path_is_refused` and `test_file_that_tasks_open_must_equal_the_parents`. I saw them fail
before this change. The case `link` of `test_program_without_shim_is_refused` was run only with its fix.
