# New host names deleted both replicas of the history

Found by a tester of the operator's tools (a model).

**Symptom.** After `host_name` changed on both hosts of a segment, 256 jobs and their keys were lost. A stored image had
`replica_count` 0 beside two intact replicas.

**Cause.** A host deleted each file whose record did not name it. Images were kept, but never listed again.

**Fix.** Both now use the rule of results, from [one set of rules](../replica-rules.md): a surplus copy is deleted only once two
listed hosts have verified theirs, and is listed if none has. Each call names its host, because the old name keeps its lease for 3
s, and the renamed daemon would otherwise vouch for itself.

**Cost.** Before an image's old copy is deleted, both listed replicas are read whole instead of by their headers.

**Test.** `test_renamed_hosts`, with new and with exchanged names.
