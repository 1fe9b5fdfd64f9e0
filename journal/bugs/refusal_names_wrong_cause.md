# Six ordinary commands were refused with a wrong cause

Found by a tester (a model) of ordinary programs.

| Command | The error said | Cause | Now |
|---|---|---|---|
| seqkit | "it must be dynamically linked", which it is, after it had processed the whole input | Go opens files without glibc | Named |
| A wrapper that assigns `LD_PRELOAD` | The same | The program loses the shim | Named, with the remedy |
| `cutadapt -j 2` | Avoid a process substitution | Its workers exist before the fork point | Refused by its profile, at its start |
| `minimap2 --split-prefix` | The reference may list the reads | It writes temporary files, and each task would load the further parts of the index | Refused at its start |
| STAR with `--chim*` and a BAM file | The output depends on the cuts | Its progress lines on standard output | The split check names `--outStd SAM`, from the profile key `split_check_causes` |
| `STAR --readFilesType SAM` | Remove a pipe that the command lacks | `map` has already decoded the BAM | Refused by its profile, at its start |

## Early refusal of a program without the shim

Once a second until the fork point, the command samples the offsets of its process group in the input files. It refuses the job if one has
advanced, and belongs to the command's first process, or to a program with a vouching profile that writes to the job's standard output.

The first version refused every process that advanced. That would fail a script which runs `seqkit stats` before its aligner.
Any other program behind a wrapper is therefore refused only at its exit, or after 256 MiB of output.

`--split-prefix` is no refusal of the profile, because that would also apply to jobs with `--collect-directory`, which permits the temporary files.

## Cost

One listing of `/proc` each second while the program loads.

## Tests

`tests/map/test_map_refusals.py`.
