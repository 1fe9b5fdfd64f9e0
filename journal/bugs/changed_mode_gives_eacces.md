# A changed mode gave a clone EACCES

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `chmod 0` on a file. The clone got `EACCES`, took the file for absent, and committed.

**Cause.** The clone's kernel checks the new mode before the view sees an open.

**Fix.** A lookup fails the attempt if the parent may not read the file or directory, or search it, and that is older than the fork, and has a later change time that differs from its modification time.
The same test applies to each denial in a directory that was described earlier. Another user's growing log has equal times, and stays merely unreadable.

**Test.** `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code, as was `test_directory_that_is_closed_after_its_lookup_hides_no_file`. `test_new_directories_and_logs_of_other_users_fail_no_clone` covers ordinary work.

**Cost.** `ls -l` fails beside another user's unreadable file that has been renamed since the fork.

## The permissions to execute and write

A reviewer (a model) showed that a program without its permission to execute made a shell run the next one of `PATH`, and that a write after a `chmod` hid it.

**Cause.** The first has the timestamps of any renamed or linked data file, and the second those of another user's log.

**Fix.** The watch for deletions already gets `FAN_ATTRIB`, which a rename, link or write does not give to a name. After that event, the lookup of an old file fails the attempt if the parent may not:

| Access | To |
|---|---|
| Read | Any file, or a directory that others may not search |
| Search | A directory that was described earlier |
| Execute | A file that starts with `#!`, is ELF or has no extension, and has not been written since |
| Write | Its own file that has not been written since |

Another reviewer (a model) showed it for a file that a new one replaces. So the lookup of a replaced name fails too if it is now unreadable, a FIFO, or a program without an extension that the parent may not execute.
The replaced file's mode is gone with it, so this also fails for a file that never had the permission (`replaced_private_file_fails_directory_scan.sh`). That regression stays, because the wrong answer was worse.
A successor with an extension is still denied (`replaced_script_with_extension_is_denied.sh`): covering it would fail `ls -l` after each editor's save of a script with mode 0644.

**Test.** `test_file_that_has_lost_a_permission_is_not_denied`, and the cases with `chmod 700` and `touch` of the first two tests above, seen to fail on the old code. `test_renames_links_and_modes_of_data_files_fail_no_long_listing` covers ordinary work.

**Cost.** The event does not tell `chmod` from `chown` or `touch`. After any of them, `stat` fails the attempt for such a file even if it never had the permission. Its open has failed before. The host keeps 200,000 of these events, in 4 MB,
and beyond that assumes one. A reviewer (a model) showed both (`added_permission_fails_directory_scan.sh`). That regression stays, because the wrong answer was worse; only the `touch` of a script was exempted.

**Open** (`changed_mode_still_hides_files.sh`) for other files, and on file systems without the watch. Every data file lacks the permission to execute, so `ls -l` would fail after each `chmod g+w`.

**No fix is left for either script,** `changed_mode_still_hides_files.sh` and `replaced_script_with_extension_is_denied.sh`. Both need the mode at the fork, which neither the event nor the inode keeps, and the clone's kernel denies the call without asking the view.
Each further rule would guess from the name or the contents. Modes that are recorded before the fork, or a snapshot, would help. So would a view that checks each access itself: it could fail the attempt only at
a denied `execve` or `access`, and not at each `stat`. That would move all permission checks into the daemon, and was not tried.
