# A wrapper got status 0 from a grep without matches

Found by a tester (a model), area `followup_map`. Scripts: `wrapper_sees_status_0_from_grep`.

## Symptom

`if grep ...` took the wrong branch.

## Cause

The shim turned a task's status 1 into 0, and the parent always exited with 0.

## Fix

Tasks report the status, and a parent with a wrapper exits with it if all tasks did. Cost: a script that ends with that
status now fails the job, since `map` cannot tell it from a failure of a later step.

## Test

`test_wrapper_gets_the_status_of_grep` in `tests/pool/test_map_profiles.py`. I saw the new cases fail with the programs
of 0.4.0.
