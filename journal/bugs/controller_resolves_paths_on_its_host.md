# A detached job used the files of its controller's host

Found by a tester (a model), area `jobs`.

## Symptom

With a symbolic link on the submitter's own disk, a job aligned another sample, or wrote its output or merged files to
the controller's disk, and `wait` exited 0. A relative `--file-prefix` started at `/` once the working directory was
gone, and one with a new directory was refused. With `map --detach -- sh -c 'cd S && exec kraken2 --report R {}'`, the
report was in the directory of `map`. A controller without the output's mount wrote into the bare mount point.

## Cause

The submission checked each path's target, but passed on the name. Directories were deduplicated by inode number, which
the roots of two mounts share. A stored program counted as a resident parent.

## Fix

`JobPathResolver` gives the controller canonical paths, also for each merged file, and creates the directories of those.
An output's link stays if it is in shared storage, since its name selects the format and the index; the controller then
compares its target with the recorded one. A link on the submitter's disk is replaced by its target, or refused if its
name matters. Each directory is recorded once by path, with its birth time, and for the root of a network mount with its
export. `--file-prefix` and `--collect-directory` refuse URLs, which had become local directories.

## Rejected

Pinning targets inside `ResolveOutputPath` would have left the index, `create_directories` and every `stat` on the
controller's own path. A marker file in each directory would prove identity, but stays if the submitter is lost.
Requiring equal mount sources for all directories would refuse hosts that name one server differently.

## Cost

A job fails if its output's link gets another target before it starts. A prefix's directory exists from the submission
on. A host that mounts an export under another source name cannot control a job whose files are in that mount's root.

## Test

`tests/jobs/test_job_paths.py`. The comparison of exports is untested.
