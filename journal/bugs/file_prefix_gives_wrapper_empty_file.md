# Files that STAR creates before its fork point mislead a wrapper, or stay

Found by a tester (a model) of the clients. All three are open, and the fixes below were examined but not built.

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
