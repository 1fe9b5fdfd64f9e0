# `execlp` bypassed the check of executed programs

Found by a tester (a model), area `review_map`. Scripts: `execlp_passes_empty_input_to_static_program`.

## Symptom

A static step that a launcher started with `execlp` read the empty substitute.

## Cause

glibc's variadic functions call an internal `execve`.

## Fix

The shim replaces `execl`, `execlp` and `execle` too.

## Test

`test_variadic_exec_is_checked` in `tests/pool/test_map_substitute_path.py`, which I saw fail before the change.
