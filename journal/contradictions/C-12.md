# C-12: 1,000 task crashes, and claims after a restart

The system now keeps the stronger statement. The limit only bounded the member record, so further task crashes are
counted in it instead of listed. Cost: `flockfork logs` does not find the host of such an attempt. Test:
`TaskCrashesUseNoAttemptAndKeepTheRecordBounded`.

A restart of the submitting daemon makes claims fail with an error and never return 0. The guarantee now says "return 0"
for "end".
