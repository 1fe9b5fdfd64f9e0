# A later controller read a replaced input

Found by a tester (a model), areas `jobs` and `storage`.

## Symptom

A file or an S3 object was replaced during a detached job. The next controller read the new one, and the job succeeded.
For a file, the replacement itself caused the takeover.

## Cause

Each controller fixed the versions anew, in its own memory.

## Fix

The first controller stores each lane's version in the job's record before any task, without names or secrets. A
successor fails on another version. The descriptor from which the command reads is also compared with the one that has
given the version.

## Rejected

Versions from the submission would fail a queued job after a `touch` or `chmod`, and the manual says that inputs are
read when the job starts.

## Cost

One more write to etcd for each detached job, and about 50 bytes of its record for each lane. A replaced file uses up
the four attempts, because one host's mount could be the cause.

## Test

`test_successor_reads_only_the_version_of_the_first_controller`, `test_successor_does_not_read_a_replaced_object`.
