# A mistyped URL revealed its secrets

Found by a tester (a model), area `map_data_path`.

## Symptom

With a space after the comma in `--input`, the password and query of a URL appeared in the error, in `flockfork jobs`
and in etcd.

## Cause

A lane with an unknown scheme counted as a path, and paths are not redacted.

## Fix

A lane that contains `://` and is neither a known URL nor a file is refused, and its record is redacted.

## Test

`test_unknown_scheme_reveals_no_secret`.
