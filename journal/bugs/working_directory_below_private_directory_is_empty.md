# A working directory below a private one was empty in clones

Found by a tester (a model), area `access`. Scripts: `working_directory_below_private_directory_is_empty`.

## Symptom

As after `sudo -u` in a private home, `glob` in Python's `map` found no files, without an error.

## Cause

The restore treated `EACCES` from `chdir` like a missing path, and gave the clone a deleted directory.

## Fix

After `EACCES`, the daemon opens the path in the clone's root without following links. The clone gets that directory
only if its inode and birth time are those of the parent's, so it gains no access that the parent lacks. If the daemon is
denied too, or the file system has no birth times, the attempt fails. Failing for every `EACCES` would have broken each
program that is started this way and uses no relative path. The file system's ID would be a better identity, but `fstatfs`
would make every fork wait for the working directory's file server. Cost: two fields in the descriptor.

## Test

`test_working_directory_below_a_private_one_stays_usable` in `tests/pool/test_confinement.py`, which fails with the
programs of 0.4.0. The two failures have no test.
