# A nested clone read an emptied file as empty

Found by a tester (a model) of files, containers and users.

**Symptom.** The parent emptied a file after its fork. A clone failed at the open, but that clone's own clone read no bytes and succeeded.

**Cause.** The view reports a change at the open, and the reader of a nested fork never opens an empty file.

**Fix.** On an overlay, the reader opens each empty file that it describes, and takes `ESTALE` for a change.

**Test.** `test_nested_clone_does_not_take_an_emptied_file_for_empty`.
