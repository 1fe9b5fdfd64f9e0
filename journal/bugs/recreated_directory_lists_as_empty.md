# A directory that was created again listed as empty

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `rm -r data; mkdir data`. The clone listed `data` as empty, got `ENOENT` for its files, and committed.

**Cause.** A removed name counted only while it was absent. Its successor was marked as changed, which fails only the open of a file.

**Fix.** One rule, in `removed_names.cc`: the lookup of a removed name fails the attempt, unless its successor is a file whose every use fails. So a directory fails, as do an
[empty file](recreated_empty_file_is_archived_empty.md) and a file in place of a directory. A directory with a new name still works.

**Test.** `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code, and `test_new_directories_and_logs_of_other_users_fail_no_clone` for ordinary work.

**Cost.** A clone that writes into a directory which the parent has reset after the fork now fails.
