# A lost or corrupt replica of the history was not repaired while its daemon ran

Found by testers of the store and of the operator's tools (models).

**Symptom.** After a disk changed under its daemon, or one bit flipped, the segment had one replica for good. The loss of the
other disk then silently removed 256 jobs from `jobs`, and their keys ran again.

**Cause.** Replicas were verified only after a restart, a read ignored the damage that it found, and `EIO` did not count as
damage. A segment without any replica was read as empty.

**Fix.** The janitor verifies one file of each host every 5 s, and all of them after one loss. A read rewrites a damaged replica.
A call that needs an unreadable segment fails and names it, so a key that it may hold is refused.

**Attempts.** A scrub by each host was rejected: every host would read all 4,000 records to learn which files it lacks.

**Cost.** One call for each host with such files every 5 s. After the loss of both replicas, `jobs` fails until root gives the
segment up.

**Test.** `test_damaged_disk_and_then_loss_of_the_other_one`, `ScrubReplacesEachCorruptOrUnreadableReplica` and
`LostSegmentFailsTheCallsThatNeedItUntilItIsRemoved`.
