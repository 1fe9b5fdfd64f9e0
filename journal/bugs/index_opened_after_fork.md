# Tasks read different versions of an index

Found by a tester (a model), area `followup_map`. Scripts: `index_opened_after_fork_mixes_versions`,
`index_opened_after_fork_is_the_clone_hosts_file`.

## Symptom

`bwa fastmap` opens its reads before its index. The job exited 0 with records of two indexes after a rename, or with
those of a clone host's outdated copy.

## Cause

Each task opened the path on its own host, and nothing looked at opens for reading.

## Fix

Every process of a task appends the files that it reads or misses to a memfd, with their versions. A child finds that
log in `/proc` of the task's process. The worker checks that each file still has that version, and adds its size and
CRC-64 to the task's output. The command compares the first report of a path with the parent's view, and later ones with
the first. So equal copies on local disks pass.

| Option | Verdict |
|---|---|
| Compare inode and change time only | Refuses equal copies on local disks |
| Send all opens through the daemon's seccomp listener | Would see statically linked programs, but each open of each task could then fail with `EINTR` |
| Serve the file from the parent's host | The parent may have ended |

Cost: each clone reads each such file once more, and the parent's host once if it has another inode. Hosts whose copies
of a lazily imported Python module differ now fail the job. Not covered: directory listings, `dlopen`, executables, and
files that a statically linked program opens without having them as arguments. If a resident parent cannot be reached,
the tasks are compared only with each other.

Comparing directory listings is still open, and has not been built. It needs a rule for directories that differ without harm:
Python lists its script's directory and `site-packages` for each late import, and the job itself writes to the working directory.

## Test

`test_file_that_tasks_open_*` in `tests/pool/test_map_tasks.py`. I saw the new cases fail with the programs of 0.4.0.

Listings, `dlopen`, executables and static programs followed: see `task_lists_directory_of_its_own_host.md`.
