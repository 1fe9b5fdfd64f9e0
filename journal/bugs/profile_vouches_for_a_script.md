# Scripts were taken for the program of a profile

Found by a tester (a model), area `map_programs`. Scripts: `profile_vouches_for_a_script`,
`script_named_star_replaces_junction_filters`.

## Symptom

The glob `py*` vouched for a Python script. A script `STAR_align.sh` with `#!/bin/bash --norc` got STAR's rewrite, and
its junction filters were replaced.

## Cause

Vouching tested the executable's name, and `IsScript` guessed from the names of the arguments.

## Fix

`IsScript` reads whether one of the first two arguments is a file that starts with `#!`. Vouching and the check of named
reads use it.

## Test

`test_profile_of_an_interpreter_does_not_vouch_for_a_script` and `test_script_named_like_star_keeps_its_arguments` in
`tests/pool/test_map_profiles.py`. I saw the new cases fail with the programs of 0.4.0.
