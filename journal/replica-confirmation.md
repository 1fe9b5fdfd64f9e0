# Confirmed replicas and restores of etcd

## Problem

A daemon detects a restore of etcd only if it knows a revision that the backup lacks. A host that was
paused or cut off since the backup knows none. In the restored records its attempt is current again,
although a successor has committed meanwhile. Three paths then deleted the successor's confirmed
replicas: the old attempt's report that it committed nothing, its commit of another result, and the
tombstone of a later removal. The first was reproduced on 0.3.0 with
`test_report_of_a_superseded_attempt_deletes_no_result_of_its_successor`; the others were found by
reading. All three took a statement about a clone ID as evidence about a file.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The report lists the digests that its attempt wrote | A deterministic clone gives every attempt the same digest |
| Each file names its writer's attempt and host | Attempt numbers repeat after a restore. It also cannot tell a lost commit from an attempt that was lost just before its commit |
| Never delete a replica that the ledger does not name | Every restart during a commit would leave a result in quarantine |
| Mark replicas after the commit, and delete a marked one only if the ledger names its digest | Chosen. The evidence is on the replica's disk, so no state of etcd can contradict it |

The mark is the file's mode, which needs no second file to move and delete. A superseded attempt can
rename an equal replica over a marked one, so the rename carries the mark over. Tombstones keep 6
bytes of each digest: whole digests would take 20 MB for 10,000 forks of 64 clones.

## Cost and limit

A commit has one more call and `fsync`. For one byte, on a local pool of two hosts that shared 32
cores with a load average of 50, nine alternating commits took a median of 15.3 ms (10.3 to 33.3)
before and 21.0 ms (12.0 to 30.3) after.

A replica is unmarked between the ledger's write and the call, or until its host's next audit if
that call is lost. A restore can still lose a result if that holds for both replicas.
