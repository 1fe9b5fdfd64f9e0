# C-18: an old host reported as having another vDSO

Already settled: `CheckHostIsUsable` recognizes the record of a daemon before 0.4, which computes another digest, and
names the release instead. Later releases get the error with both protocol versions.
