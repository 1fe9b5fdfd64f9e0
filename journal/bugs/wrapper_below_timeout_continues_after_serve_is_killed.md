# A wrapper below `timeout` outlived `serve`

Found by a tester (a model), area `review_map`. Scripts: `wrapper_below_timeout_continues_after_serve_is_killed`.

## Symptom

The step's script ran its next command.

## Cause

`timeout` starts a process group, and only the command's first group was killed.

## Fix

At the fork point, each group that an ancestor of the parent leads is added. The parent also kills its own group when it
loses the command, since the kernel can close that connection first.

## Test

The `timeout` cases of `test_wrapper_does_not_continue_after_serve_is_killed`, which I saw fail before the change.
