# Large served files were lost with the snapshot

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`killed_snapshot_loses_served_file.sh`.

**Symptom.** Clones failed with "page source lost".

**Cause.** The parent's host unlisted itself, although it alone has served files beyond 256 MiB.

**Fix.** It stays listed as an incomplete server, which `inspect` shows under `filling_standbys`, and
does not count as one of the two copies.

**Test.** The end of `test_parent_host_is_a_memory_server_whenever_it_has_the_snapshot`. It was not run
on that version; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
