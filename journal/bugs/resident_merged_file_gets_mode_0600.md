# A merged file kept mode 0600

**Found by** a tester (a model), area `map_programs`, with the script `resident_merged_file_gets_mode_0600`.

**How it showed.** It did so whenever a resident job renamed an earlier file.

**Cause.** The temporary file is private until it gets the earlier file's mode, and that file was gone.

**Fix.** `Commit` then applies the umask.

**Test.** `OutputDestinationTest.GetsDefaultModeIfTheEarlierFileHasGone`. Seen to fail with 0.4.0.
