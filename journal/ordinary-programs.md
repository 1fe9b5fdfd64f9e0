# Ordinary programs that map refused

Public bug reports gave commands that failed, or failed with the wrong cause.

## A program that seeks in its input, or maps it

| Option | Outcome |
|---|---|
| Replace the pipe at the first `lseek` or `mmap` | Not built: programs decide by `fstat` before they seek |
| A memfd for every program | Not built: a task would start only after a copy of its input, and hold it twice. The check for unread records would also be weaker for the aligners, which skip the split check |
| A memfd, unless a profile vouches for the command or it forks at its first read | Chosen |

A pipe shows exactly whether the program has reached the last record. A file shows only its offset and its access time. So a task
passes if an offset is in the last record, or if the file was used and the offset of its last open is 0, as after `mmap` or `pread`.
A program that reads two bytes and then maps the same descriptor fails with an error that says so. Telling it from one that stops early needs an
interposer of `mmap`, which allocators call before the shim exists.

`stat` of the input's path gives the task's size after the fork point. Before it, the size is that of the whole file.

The first version renumbered the requests to the worker, which `image_interface_test` caught: stored images contain the old shim.

## LLVM's OpenMP

conda-forge installs LLVM's runtime as `libgomp.so.1`. The first guess was that its idle workers were the cause, as with GNU's. But a child
of `os.fork` crashed in `omp_set_lock` (OpenBLAS) and in `omp_init_lock` (scikit-learn): the fork handler empties the table of locks, while
OpenBLAS's static locks and the runtime's own free list keep their indexes.

| Option | OpenBLAS | scikit-learn |
|---|---|---|
| No pause, or `omp_pause_soft` | The child crashes | The child crashes |
| `omp_pause_hard` before the fork | The parent crashes too | Works |
| `KMP_LOCK_KIND=futex`, which needs no table | Not built: it must be set before the first lock, which can precede `import flockfork` | |
| The parent empties the free list by creating 1,024 locks. Each process then creates locks up to the highest index | Works | Works |

A nestable lock of the parent comes back as a simple one. A child that an item forks has the runtime's own defect.

## Refusals

| Program | Why it cannot work | Refusal |
|---|---|---|
| Go, or statically linked | It opens the input without glibc. Forking before every `exec` of such a program would fork Apptainer, and load an index for each task | Once its offset in the input has advanced between two samples, 1 s apart, or at its exit. A shell that `--fork-in sh` selects can open the input for it |
| `cutadapt -j 2` | Its workers exist before the fork point | Profile, at its start |
| `minimap2 --split-prefix` | Each task would load every further part of the index | Profile, at its start |
| Polars in the parent of Python's `map` | Its thread pool is global and has no fork handler | The deadlock detector cancels the task, and names the absent threads |

STAR's `--chim*` options treat each pair by itself, so the profile now vouches for them. With any other unlisted option, its progress lines fail the split check, which now names `--outStd SAM`.
