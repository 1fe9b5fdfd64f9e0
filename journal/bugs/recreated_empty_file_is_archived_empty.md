# A file that was created again was archived as empty

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `rm a; : >a`. The clone's `tar` stored an empty file, and it committed.

**Cause.** `tar` does not open an empty file, and the rule for emptied files exempts one that is newer than the fork.

**Fix.** [The lookup fails](recreated_directory_lists_as_empty.md) if the name has been removed or replaced.

**Test.** `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code.
