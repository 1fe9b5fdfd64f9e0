# Every sample was named `reads`

Found by a developer (a model), as the remainder of an earlier fix.

**Symptom.** `$(basename $1 | cut -d_ -f1).report` overwrote the report of an earlier sample.

**Cause.** The substitute's name, cut at `_`, is one that a user could choose.

**Fix.** The substitute is now `flockforkreads_N.fastq`. That word is refused in merged files, in read group fields, and
in paths that a process outside the tasks changes, except for logs and temporary files. Cost: `@PG` lines change.

**Test.** New cases of `test_derived_path_is_refused`. Seen to fail on the old code.

A tester (a model) found a regression, `derived_name_in_temporary_directory_is_refused`: after `cd $(mktemp -d)`, that
directory counted as the working directory. The command's own counts now. Test: `test_temporary_file_can_have_a_derived_name`.

The same tester showed in `derived_read_group_names_the_substitute` that `--rg-id NAME` and `SM:tumor_NAME` passed. Both are
refused now, and are cases of `test_derived_path_is_refused`.
So is `SM:flockfork`, from the substitute's directory, unless the command itself has that value.
