# Finished BAM lanes kept their descriptors

Found by a tester (a model) of input data.

**Symptom.** With a hard `ulimit -n` of 1,024, a job of 250 BAM lanes failed at lane 126 with "Too many open files".

**Cause.** A lane lives until the job ends, and kept its encoder's pipe and three memfds.

**Fix.** `BamLane` destroys both at the end of its stream. It costs nothing.

**Test.** `test_finished_bam_lanes_release_their_descriptors`.
