# Kept: a script that repeats a compressed input is refused

Found by a tester (a model), area `review_map`. Scripts: `wrapper_that_repeats_compressed_input_is_refused`.

## Symptom

`paste "$1" "$1"` in a wrapper worked in 0.4.0, and is now refused if `{}` names the substitute.

## Cause

The forked process's arguments are the same as after `${1/_R1/_R2}`, which silently paired each read with itself.

## Fix

None: the two cannot be told apart, and the wrong pairs are worse than the refusal. The error and the documents name the
remedy, a second `{}` in the command.

## Test

`test_script_can_repeat_the_input_if_the_command_does` shows the remedy. The script remains as an expected failure.

A further option was considered: refuse only if another compressed file lies beside the input. It passes this script,
but pairs each read with itself if the mate is in another directory or is missing, so it was not built.
