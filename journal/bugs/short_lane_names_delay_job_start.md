# Many lanes with short names delayed a job's start

Found by a tester (a model) of input data.

**Symptom.** With 1,500 lanes for each mate and names of five characters, `map` used over 30 s of CPU time before its first task.

**Cause.** A path that exists is never split at its commas. `SplitLanePaths` tried every comma in the next 4 KiB, longest first: 680 lookups for each lane.

**Fix.** It tries the shortest first, and stops once a name exceeds `NAME_MAX` or a directory is missing. The result is the same, after at most 42 lookups
for such a name, and one for a lane whose path has a directory. A cache of the results was rejected: they depend on the working directory and on files that can change.

**Test.** `test_lane_needs_few_lookups` counts the paths.
