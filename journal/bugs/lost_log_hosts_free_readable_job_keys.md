# The loss of a segment's logs freed its keys

Found by a tester (a model) of the operator's tools.

**Symptom.** With both hosts of a segment's logs down, `jobs` listed its jobs, but `map --job-key` failed and advised `remove history-NAME`. That discarded the readable records, so finished samples ran again.

**Cause.** The logs and the summaries can have different hosts, and each read of a segment needed both.

**Fix.** The lookup of a key and the removal of a job read only the summaries. If those are readable, `remove history-NAME` gives up only the logs: it lists no replica for them, so that `forget` accepts their hosts.

**Test.** `SegmentKeepsItsJobsAndKeysIfOnlyTheHostsOfItsLogsAreDown`. It was not run on the old code, where the tester's script showed the bug.
