# An image's added files had other hosts than the image, and blocked its moves

Found by a tester of the operator's tools (a model).

**Symptom.** With one host of the image back after a power cut, jobs failed at a stored file. While tasks read further files, each
copy of the image was discarded and `drain` never ended.

**Cause.** The added files went to the launching host and a random one, and a failure to load them was ignored. A move wrote the
record with the revision from before its copy.

**Fix.** The added files are written to the image's hosts, and follow its moves. While they cannot be loaded, a query waits and
loads them again instead of asking the parent's host. A move reads the record again, and conflicts only with a change of its own
part.

**Cost.** One more copy of each version if the launching host has no replica of the image.

**Test.** `test_either_host_of_an_image_has_its_added_files` and `test_image_moves_while_its_record_changes`.
