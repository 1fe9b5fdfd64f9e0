# A fixed directory with mode 0700 counted as temporary

**Found by** a tester (a model), area `map_programs`, with the script `private_output_directory_counts_as_temporary`.

**How it showed.** Tasks overwrote a host's file in it, nothing was collected, and the status was 0.

**Cause.** The guard recognized `mkdtemp` by the mode alone, even if the call failed with `EEXIST`.

**Fix.** An existing entry never becomes temporary. The guards of one clone share their temporary names, and a write
below another task's name fails the job, also with `--collect-directory`, which has missed the first task's files. The
spelling of a name cannot show whether it is random. A false `EEXIST`, after which only `mkdtemp` tries another name,
would break `mkdir -m 700 /tmp/x.$$`. What remains: a new fixed directory that only one task on each host ever creates
is taken for a temporary one, and its files stay there.

**Test.** `test_existing_file_of_the_host_stays_intact` and `test_private_directory_with_fixed_name_is_not_temporary` in
`tests/pool/test_map_file_output.py`. Seen to fail with 0.4.0.
