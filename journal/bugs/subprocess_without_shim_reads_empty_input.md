# The substitute for the input's path passed for the reads

Found by a tester (a model), area `map_programs`. Scripts: `subprocess_without_shim_reads_empty_input`,
`derived_mate_path_names_an_empty_file`, `merged_file_is_written_into_the_installation`.

## Symptom

With a gzip input, `{}` names an empty file of the installation. A static subprocess read that file, a script derived
the empty `reads_2.fastq` from it, and another wrote its report into the installation. All exited 0.

## Cause

Only opens of the path itself, in a process with the shim, were intercepted.

## Fix

The shim fails the job if a process changes anything in the substitute's directory, opens a supposed mate there, or
passes the path to a program that will not load the shim. Before the fork point such a program is allowed if it turns
out to be an ancestor of the forked process. The command refuses merged files that are named after the substitute, and a
forked process that gets it more often than the command has placeholders: `${1/_R1/_R2}` leaves the path unchanged,
which paired each read with itself.

| Option | Verdict |
|---|---|
| A file in a private directory, watched with inotify | Its random path would enter the `@PG` line, and containers hide it |
| A path that does not exist, with `stat` emulated | Breaks each wrapper that tests the path without the shim |

Cost: scripts that derive paths from `{}` are refused, not corrected. Each `exec` reads the program's ELF header.

Still open: a static helper that a static shell starts, since no process with the shim sees that call.

## Test

`tests/pool/test_map_substitute_path.py`. I saw the new cases fail with the programs of 0.4.0.

The static shell followed: see `resident_parent_misses_file_of_static_script.md`.
