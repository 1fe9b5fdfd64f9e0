# An input on a user's FUSE mount was refused

Found by a tester (a model), area `map_data_path`.

## Symptom

`cannot inspect the published file: Permission denied`, for a file that 0.5.0 read.

## Cause

The command passes each input to its daemon. Without `allow_other`, FUSE denies `fstat` to root, also on an open
descriptor.

## Fix

The command reads any file that the daemon refuses like a stream.

## Test

`FileThatTheDaemonRefusesHasNoLocation`.
