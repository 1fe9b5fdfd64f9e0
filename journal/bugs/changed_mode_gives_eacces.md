# A changed mode gave a clone EACCES

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `chmod 0` on a file. The clone got `EACCES`, took the file for absent, and committed.

**Cause.** The clone's kernel checks the new mode before the view sees an open.

**Fix.** A lookup fails the attempt if the parent may not read the file or directory, or search it, and that is older than the fork, and has a later change time that differs from its modification time.
The same test applies to each denial in a directory that was described earlier. Another user's growing log has equal times, and stays merely unreadable.

**Test.** `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code, as was `test_directory_that_is_closed_after_its_lookup_hides_no_file`. `test_new_directories_and_logs_of_other_users_fail_no_clone` covers ordinary work.

**Cost.** `ls -l` fails beside another user's unreadable file that has been renamed since the fork.

**Open,** as a reviewer (a model) showed (`changed_mode_still_hides_files.sh`): a lost permission to execute or write still gives `EACCES`, as does a `chmod` that a write has followed. The first has the attributes of
any renamed or linked data file, so its refusal would fail `ls -l` beside each of those. The second has those of another user's log.
