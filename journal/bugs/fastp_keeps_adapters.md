# fastp kept adapters

Found by a tester (a model), area `pipelines`.

**Symptom.** Single reads were not trimmed, with status 0.

**Cause.** Its detection needs 10,000 reads, which neither the sample nor a small task has.

**Fix.** A profile refuses the detection.

**Test.** `test_adapter_detection_of_fastp_is_refused`. Seen to fail on the old code.
