# Processes that are not forked were changed

Found by a tester (a model), area `map_programs`. Scripts: `later_wrapper_steps_get_rewritten_arguments`,
`fork_in_hides_the_input_from_kraken2`.

## Symptom

A script's other STAR and bowtie2 runs lost their filters and `--un` files if an argument contained the input's name.
With `--fork-in minimap2`, kraken2's wrapper saw an empty file and lost `--gzip-compressed`.

## Cause

The shim asks for a policy on a substring match, and the command rewrote every process that asked. The policy
`empty-file` was applied before `--fork-in`.

## Fix

Only a process that has the input as an argument, or opens it, is rewritten. Profiles name a wrapper's
`child_processes`, and it runs unchanged if `--fork-in` selects none of them.

## Test

`test_other_steps_of_a_script_keep_their_arguments` and
`test_kraken2_reads_the_stored_file_if_another_process_is_forked` in `tests/pool/test_map_profiles.py`. I saw the new
cases fail with the programs of 0.4.0.
