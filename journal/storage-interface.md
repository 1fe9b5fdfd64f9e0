# Storage that every host uses

Every byte of a job crossed the submitting host, whose cores were 84% busy. For hosts to read and write by themselves, three things had to be decided.

## How a worker knows that it has the submitter's file

A worker runs in the parent's file view, while inputs and outputs are the submitter's paths.

| Option | Outcome |
|---|---|
| Open the path, and compare the inode, size and times | Not enough. A served copy has the same values, and even the lookup of a served file that has changed since the fork ends the clone |
| Compare a digest of the first block | Not built. Two versions of a file often start alike |
| Read the mount table first, then compare the inode, size and times | Chosen. The first step touches no file system |

`--data-path direct` and `--detach` must refuse before any worker exists. They ask the other daemons for their mount tables' keys, which
needs no access with the user's credentials and cannot hang.

## Fencing a paused writer

An epoch cannot stop a process that has already opened the staging file.

| Option | Outcome |
|---|---|
| One file for each part, concatenated at the end | Not built. The output would pass one host again |
| Every attempt of a part writes equal bytes | Necessary, but a late write still sets the modification time, and damages a file that the user has rewritten in place |
| A marker file for each running write, and a copy if one remains | Not built. Each killed duplicate of a write task would cost a copy of the whole output |
| A shared lock for each running write, and a copy if one remains | Chosen. A killed writer loses its lock, and a paused one keeps it |

The first plan renamed the staging directory at a takeover. But an NFS client keeps its handle of a renamed directory, so the old controller could still
rename the file out of it. The epoch is therefore part of the file's name, which the server resolves.

For S3, one object for each attempt with `UploadPartCopy` would double the writes and leave objects to delete. Equal bytes suffice there, since the
completion lists each ETag and ends the upload.

The guess that replacing a part is atomic was wrong for MinIO. With three repeats of a part around the commit, 1 of 60 jobs failed because the part was missing from
the listing. The completion is now repeated for 10 s, and 120 of 120 such jobs had the right output. In 25 of the first 60, MinIO also kept listing the finished upload,
although it had no parts and an abort did not remove it. So the tests count only uploads whose parts can be listed.

## Loading libcurl

Median of 100 alternating starts of `flockfork-worker`, on a machine with other work:

| Option | Start |
|---|---|
| Loaded at the start, as when linked | 14.5 ms |
| `dlopen` at the first URL. Chosen | 6.2 ms |

Every `flockfork` command would pay the same. The daemon binds the library, its dependencies and the host's certificates into the
[worker's directory](worker-executable.md), so a container needs none of them.
