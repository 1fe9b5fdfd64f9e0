# Another order of the `@RG` lines mixes the libraries of duplicates

**Trigger.** `--mark-duplicates` with a program whose tasks write their `@RG` lines in different orders, as a script does that lists the groups of its reads.

**Effect.** The job succeeded. It compared the reads of different libraries, and added their counts to one row of the metrics.

**Cause.** A signature has the index of its library in its task's header. `CheckTaskHeader` required one order only for unsorted CRAM, whose records have such an index too.

**Fix.** The order is also required with `--mark-duplicates`. Test: `test_tasks_need_one_order_of_read_groups`.
