# A wrapper continued after SIGKILL of `serve`

Found by a tester (a model), area `map_programs`. Scripts: `wrapper_continues_after_serve_is_killed`.

## Symptom

The script ran its next commands.

## Cause

Only the command's own cleanup killed the process group.

## Fix

The command holds both ends of a pipe with `O_ASYNC`, `F_SETSIG(SIGKILL)` and the group as owner, so the kernel kills
the group when it closes them. `PR_SET_PDEATHSIG` would reach only the first process.

## Test

`test_wrapper_does_not_continue_after_serve_is_killed` in `tests/pool/test_resident_parents.py`. I saw the new cases
fail with the programs of 0.4.0.
