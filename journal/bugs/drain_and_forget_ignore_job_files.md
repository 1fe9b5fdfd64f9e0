# `drain` and `forget` ignored the job history and credentials

Found by a tester of the operator's tools (a model).

**Symptom.** `drain` printed "is drained" before the janitor had moved a segment or a queued job's options. New disks in two
drained hosts then lost 256 jobs and their keys, or failed the job. `forget` accepted both hosts of a segment; `jobs` then failed
for 30 days, and no command gave the segment up.

**Cause.** Each command had its own list of kinds, with results and images. A file could also be listed on a host whose drain had
started during its write.

**Fix.** `admin/host_replicas.cc` lists every kind once, for both commands. A new listing is conditional on the revision of
`last-drain`. Root gives up an unreadable segment with `remove history-NAME`.

**Attempts.** Not counting the files when no two hosts can take them was rejected: `drain` would again call a disk free that is
needed.

**Cost.** With fewer than two other ready hosts, `drain` now waits for the history, as it does for results and images, and says
why. Each poll reads the records of all replicated files.

**Test.** `test_history_keeps_its_hosts_until_root_gives_it_up` forces the order by leaving no host that could take the replicas.
Also `test_drain_and_new_disks` and `FileIsNotListedOnAHostWhoseDrainHasStartedSinceItsWrite`.
