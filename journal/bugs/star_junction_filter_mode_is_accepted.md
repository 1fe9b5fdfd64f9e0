# Refused options were found in only one spelling

Found by a tester (a model), area `map_programs`. Scripts: `star_junction_filter_mode_is_accepted`.

## Symptom

`--outFilterType BySJout` was accepted with `=`, in a parameter file, and behind a script that applies `realpath` to the
input. The alignments differed from a plain run's.

## Cause

The patterns saw only the raw arguments, and only if one of them spelled the input exactly.

## Fix

Refused, limiting and dependent options are also matched against `--NAME=VALUE` and the files of the profile's
`parameter_file_option`. Any path to the input counts as the input, and a process that opens it is checked whatever its
arguments are.

## Test

`test_refused_option_is_found_in_any_form` in `tests/pool/test_map_profiles.py`. I saw the new cases fail with the
programs of 0.4.0.
