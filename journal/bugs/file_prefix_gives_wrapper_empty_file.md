# Files that STAR creates before its fork point mislead a wrapper, or stay

Found by a tester (a model) of the clients. The empty files are fixed. The fixes in the second table were examined but not built.

| Script | Symptom | Cause |
|---|---|---|
| `file_prefix_gives_wrapper_empty_file` | With `--file-prefix`, a wrapper that reads `Unmapped.out.mate1` finds it empty, and the job succeeds | The merged file has the prefix. The program's own path keeps what the parent has created, or an earlier file |
| `failed_job_leaves_empty_merged_files` | A failed job leaves an empty `Aligned.out.bam` | `OpenMergedFileInParent` replaces only a file that exists |
| `detached_job_leaves_temporary_directory` | After `map --detach -- STAR --outTmpDir D`, the next sample fails because `D` exists | The parent ends once its image is stored, so nothing applies the tasks' deletions |

| Fix | Why not |
|---|---|
| Refuse `--file-prefix` with a wrapper | Nothing tells whether a script reads the file. One that only starts the program, or that reads the prefixed name, works and would be refused |
| Publish the file at both paths | The option exists so that samples do not overwrite each other there |
| Delete the empty file | Jobs with different prefixes share it, and another's parent can hold it open while its fork is queued. An earlier sample's file would still be read |
| Let the controller delete the directory | It runs later and on any host, and the next sample can start before that |

**Fix of the empty files.** The parent now opens a file in memory also in place of a merged file that does not exist, so it creates none. A script that reads the program's own path gets `ENOENT`, and
the job's error names `--file-prefix`. `test_script_finds_no_empty_file_at_the_path_without_the_prefix` failed on the old code.

**Open** if an earlier run without the option has left a file at that path: `file_prefix_gives_wrapper_earlier_file.sh`. One fix is left, and was not tried: the shim could fail a script's open of that file.
It would also fail `tar cf all.tar *` after all tasks have run, and miss `mv` and static programs. Only a private view of the files for the script, as the tasks have, would show each job its own file at that path.
