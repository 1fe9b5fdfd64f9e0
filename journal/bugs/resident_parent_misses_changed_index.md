# A resident parent misjudged which of its files had changed

Found by a tester (a model), area `map_programs`, `followup_map` and `access`. Scripts:
`resident_parent_misses_changed_index`, `resident_parent_refuses_its_own_replacement`,
`resident_parent_misses_files_opened_without_shim`, `sandboxed_resident_parent_misses_replaced_index`.

## Symptom

Jobs used an old index after a link below `/dev/shm` or one entered with `cd` had changed, after a deletion during the
load, after a change of a library or of a file that busybox had read, and after a bind mount's source was replaced. A
parent that replaced a `.pyc` file by rename refused every job.

## Cause

The log had only the shim's opens, with partly resolved paths. A file that was missing at the fork point counted as the
program's own deletion.

## Fix

The log also has the program's own renames and deletions, so only those are ignored. It has each link that the program
resolves itself (`chdir`, `readlink`, `realpath`), each program that it executes, and the arguments of those that will
not load the shim. `serve` adds the forked process's mapped files, and the roots of the mounts that hold loaded files:
`mountinfo` shows a rename of a bind's source there.

A seccomp listener would see all opens of a static helper, but a process with one cannot be forked, and `ptrace` would
conflict with the capture. So a file that such a helper finds by other means than its arguments is still not seen. Cost:
an upgrade of a library, glibc included, now requires a restart of `serve`.

## Test

The tests from `test_job_is_refused_after_a_link_to_a_directory_has_changed` to
`test_replacement_by_the_program_itself_is_ignored` in `tests/pool/test_resident_parents.py`. I saw the new cases fail
with the programs of 0.4.0.
