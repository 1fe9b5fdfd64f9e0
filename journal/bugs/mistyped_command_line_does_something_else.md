# A mistyped command line did something else

Found by a tester (a model).

## Symptom

With `--input *.fa -- cat {}`, the second match ran as the program. `/bin/sh` interpreted it, and a FASTA header truncated another file.
`--output out.bam##idx##out.bai` wrote SAM text under that whole name.

## Cause

CLI11 gives every positional word to `PROGRAM`, on both sides of `--`, and takes any next word as the value of an option. Nothing knew htslib's notation.

## Fix

`CheckProgramCommandLine` runs before the parser, for every command with a `PROGRAM`, and uses the parser's table of options. It refuses a word of the program before `--` or before an option, a missing `NAME` or `HOST`,
an option whose value is `--` or another option, and `##idx##` in any path. Without `--`, it refuses a program directly after a path other than the output.

## Rejected

Taking the further matches as inputs would have to guess between lanes and mates. Requiring `--` would break `flockfork run ./program`.

## Test

`tests/map/test_map_command_line.py`.
