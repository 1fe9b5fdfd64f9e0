# A hard link made an attached parent refuse all jobs

Found by a tester (a model), area `history`. `perf record` links the system's libraries.

**Symptom.** After `ln index link`, each job was refused with "index has changed".

**Cause.** A loaded file's version is its inode, size and change time, and a link moves the change time.

**Fix.** The parent keeps a CRC-64 of each loaded file. A file that differs only in its change time is read again, once for each such change, and accepted if it has that checksum.

| Rejected | Why |
|---|---|
| Comparing only the modification time | Misses `cp -p` and `touch -r` |
| Accepting a new link count | A link that is removed again leaves the old count, and a write can accompany a link |
| inotify | Reports no write of another client of a file server, and none through a mapping |

**Cost.** The parent reads its files a second time: 64 MiB more than its memory during its capture, and the rest after it is ready. With only 64 MiB before that, a link to a larger index right after `ready` still refused all jobs. It stops at 1 GiB more than twice its memory, so that it does not read a large database that the program has only opened.
A file beyond that limit, or one whose change time moves before it has been read, still refuses jobs.

**Test.** `test_change_of_only_the_change_time_refuses_no_job`, which failed on the old code, and the case with a link of `test_job_is_refused_after_the_index_has_changed`.
