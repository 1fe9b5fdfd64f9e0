# Copied timestamps made a directory count as renamed

Found by a tester (a model) of the operator's tools.

**Symptom.** After `cp -a` of an unrelated sample into a directory above the reference, every job of a detached parent failed.

**Cause.** Without a watch, a change time that differs from the modification time counted as a rename.

**Fix.** It does so only if the enclosing directory has changed too, as any rename into it requires.

**Test.** `test_copied_timestamps_of_a_directory_are_no_rename`.

The failure remains if both directories have changed.
