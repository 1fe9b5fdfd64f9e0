# One set of rules for all replicated files

Results had been fixed against drains, renamed hosts, new disks and restores of etcd. Stored images, the job history and credentials came later,
each with an audit of its own, and testers (models) lost data of each by following the manual.

| Option | Why it was or was not chosen |
|---|---|
| Store the history as results | One code path, but a new format and a migration of every segment |
| Copy the fixes into each audit | That is how the three had diverged |
| **Share the decisions, and leave the storage to each kind** | `maintenance/replica_rules.h` needs only a file's hosts and a way to verify one. `admin/host_replicas.cc` lists all kinds for `drain` and `forget`. The files of jobs use `DataDirectory`, and so get its quarantine and its canceled deletions |

The rule: a copy is deleted only after a tombstone, or once two other hosts have verified theirs. A copy of a listed file that no listed host has is listed.
A copy of an unlisted file is quarantined, except for credentials.

## Files that are rewritten

A backup lists a file's old version, which the rule allows a host to delete.

| File | Options |
|---|---|
| A segment, after `remove` | The new file could name its predecessor, for adoption after a restore. Its two files can be on different hosts, and are matched by index, so half an adoption gives jobs the wrong logs. **Not rewriting it** needs no adoption |
| An image's added files | Listing the largest version fails if two hosts have written versions that each lack something. **Merging** cannot lose a file |

A segment's tombstone is written before its files and deleted with its listing, so an interrupted write leaves nothing in quarantine. Its name derives from its content,
or a janitor that cannot find two hosts would write a tombstone every 2 s and displace those of forks.

## Tests

`tests/operations/test_stored_data.py` puts one file of each kind on the same two hosts, and applies each procedure to them. Running 255 refused jobs took 38 s on a loaded
machine, so it copies one job's record instead. Its first version read a stored file on the parent's own host, which then saw the local file; it now names another clone host.
