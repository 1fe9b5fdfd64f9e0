# A warning failed a Python script without a suffix

Found by a tester (a model), area `everyday`, as a regression since 0.4.0.

**Symptom.** `python3 bin/filter {}` failed on hosts without the script if it printed a warning.

**Cause.** Python looks for the source line, and only the lookups of `*.py` were exempt from the comparison.

**Fix.** The interpreter's script is exempt under any name.

**Test.** `test_python_script_without_suffix_can_warn_in_a_task`. Seen to fail on the old code.

The same tester's `python_logged_exception_fails_job` had a related cause: a traceback opens the missing `*.py`. That open is now
exempt if `linecache` makes it: `test_traceback_needs_no_source_file`. A first version exempted each such open, and so hid a missing
`settings.py`, which a tester (a model) showed with `task_misses_python_file_unnoticed`. That is a case of
`test_directories_and_programs_of_tasks_must_equal_the_parents`.
So is `linecache_reads_outdated_file_unnoticed`: the second version also exempted a file that exists.
Python prints some tracebacks from C (`native_python_traceback_fails_job`), so the missing source of an imported module is exempt too.
