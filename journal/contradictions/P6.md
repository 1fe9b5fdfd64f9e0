# P6: read groups and the input's form

`docs/guarantees.md` says that the output does not depend on the form of the input. `docs/map.md` says that the cuts, and so
bwa's output, depend on the lanes if the job has several read groups.

Both hold. Such a command needs one lane for each `--read-group`, and a record's lane selects its `RG` tag. So the lanes are
part of the input's content, as they are for the plain runs that the job replaces, one for each lane. Their compression, line
ends and kind of file still change no cut. With one read group, or equal lines, the lanes change none either.
`C-14.md` has the same result.
