# C-14: the output and the input's form

Neither exception contradicts the promise that the output is independent of the input's form.

- A program that prints its arguments prints another path for another file, as it does in a plain run. One fixed path for
  every form would make the `@PG` line differ from a plain run's, which is promised too. A sample's name or an output that
  is derived from the substitute path is refused: `../bugs/derived_sample_name_is_reads.md`.
- Several `--read-group` options are another command, not another form of one input. For a given command, the cuts depend
  only on the records of each lane.
