# Tests that were loosened or deleted after 0.5.0

A model that had written none of the code listed the tests that were changed after they had failed, and what the promise checker excuses. This is the
outcome of each. Several of the changes were right about one race, and dropped the case instead of forcing it.

## Restored or replaced

| Change | Now | Result |
|---|---|---|
| The confidentiality test restricted the clone hosts, because its bystander became a spare | It runs both ways, with three bystanders. With default placement, no more of them may get pages than the daemon has logged slow hosts | Passes. A spare restores the clone, so it is a host of the fork |
| The partition test waited until both clones had joined the queue | `test_clone_whose_first_claim_meets_a_partition_joins_the_queue_afterwards` stops a clone until the partition has begun | Passes. The old test had failed only because it waited for two clones to leave |
| The lost submitter's fork became `unknown` | It must still be exactly that, and the job must be `failed` | Passes. The pool frees the hosts while `map` can still fork again, so `failed` could be wrong for the fork, and a final state never changes |
| The etcd tests waited for all members of a new cluster | `test_cluster_survives_a_fault_before_its_last_member_has_joined` keeps one member out, and kills or wipes it or another | No write is lost. If one of the two joined members is wiped, the rest wait for `store init`, as the log says: one member's data is no majority |
| The test of `min_free_disk_mib` for a sort was deleted, and its successor filled the disk | `test_sort_leaves_min_free_disk_mib_free` has room on each disk, and covers a clone's host and the submitting host | Passes |
| The tests of late read limits were deleted | `test_read_limit_beyond_the_sample_is_refused` has their commands and inputs, under default settings as then | Passes. With `--assume-independent` the user states the opposite, and [no sample can decide it](map-split-check.md#the-default-no-longer-guesses) |
| The tests that compared tasks' files were deleted | `tests/files/test_file_versions.py` compares across hosts and forks | Restored with the fix |
| The refusals of a subprocess without the shim were deleted | Both tests are back under their names | Restored with the fix |
| `foreign_collapse_is_missed_after_write` became a limit | A known issue again, and [since fixed](bugs/foreign_collapse_wrong_page.md) | The bug showed. A `fork(2)` child is unaffected, and the test that was cited changed memory by another means |
| `shared_memory_that_changes_back_is_torn` became a limit | The same | The bug shows. The test that was cited showed a state that did exist |
| `fasta_cut_at_line_end_succeeds` became a limit | It stays one | `test_truncation_that_leaves_a_valid_file_acts_as_in_a_plain_run` cuts the same file, and a plain run gives the same output |

## The checker

| Excuse | Now |
|---|---|
| Any partial output after a kill of the submitting host | At most one, and only if `map` itself was killed, or failed with an upload that it could not abort |
| Any error with the word "replaced" or the injected code | The whole message of that cause |
| `unknown` after a fault or delay at any time of the fork, and for an incomplete queue at any later time | A lost parent, or a fault or delay within 3 s and the tolerance of an attempt's end, or while finished tasks wait for their receipt |
| No search for leftover images after a failed `serve --detach` | Always |

Twenty episodes of five profiles, with four seeds, had five `unknown` forks and 13 failures by a storage fault, and the stricter rules accepted all of them.

Two of their four `detached-mixed` episodes reported a leaked image, as the old rule would have. In both, a job's host had been killed, and its pin had a lease of 3 minutes,
while the audit waits for 1. The first idea, to allow one image for each failed call, would have kept that false alarm. The audit now
revokes at most one such lease for each fault that hit a running command's own host or etcd, and then allows no copy at all. A first version revoked all of them after any fault, which
by a tester's (a model's) reading could hide a pin that a live daemon leaks.

## Unchanged

| Test | Why |
|---|---|
| The upgrade of two etcd members beside one of 0.4.0 expects no quorum | That member has no report, so the two cannot show that they are not old copies. The test still requires the data and the member IDs after the last upgrade, and the changelog has the step |
| `test_mapping_calls_act_as_in_the_parent` runs a seed again | Only after one of two errors that `docs/paging.md` permits, by their text. No wrong byte is excused, and the second run must pass |
| Uploads count only if their parts can be listed | MinIO keeps the name of an upload whose completion overlapped a part. It has no parts, and no request removes it. It is now a known issue |
| ThreadSanitizer's selection, and the two tests that need swap or huge pages | They skip with their reason, and only on a machine without that feature. The selection is limited by the suite's time |

## Not attempted

These remain as weak as they were. None excuses a wrong byte, result or output, except that the fourth can miss a reused page of another user.

- Any fault of its hosts during an attempt excuses its failure, and most errors of calls are not matched with kinds of fault. Narrower rules need the failure reasons as a stable interface.
- No rule checks starvation.
- The load starts no resident parent on a host whose drain is awaited.
- A restart may reuse pages after any fault. `test_cached_pages_are_reused_only_for_their_owner` and `test_repeated_restore_reuses_no_page_of_another_user` force the cases between users.
- The suite's episodes and its cohort are small, and have one seed and a tolerance of 2 s. The suite is at its time limit, and the full check needs an idle machine.
- The local pool's `reboot` loses no unsynchronized write, which would need a block device that drops them.
- A write by another NFS client, the stale etcd read beyond its fake, and the races of 2229c2e and 7193b20 have no forcing test.

`test_write_to_a_shared_mount_of_an_unknown_type_fails_the_clone` had two races with the clone's reply, one after the accepted commit and one after the refused one. It failed once in each.
It now reads the result, the count of successful clones and the failure's reason from the parent.
