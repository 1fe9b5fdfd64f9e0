# The copy of a zstd, bzip2, xz or BAM input filled `data_directory`

Found by a tester (a model), area `map_data_path`.

## Symptom

An unsorted job failed for lack of space on hosts with disks of 160 MiB. It succeeded with the same file on standard
input, and with 0.5.0.

## Cause

If the output is written in parts, any task can run again until the commit, so each kept its spool files until then.
That also applied to a URL that only the command reads.

## Fix

A task releases its spool files once its output is written. If it runs again, it decodes its lane from the start, so a
restart of the output beyond the retained outputs is slow. A lane that no host can decode again makes the command write
the output, as a stream does.

## Test

`test_copy_of_an_archive_is_removed_while_the_job_runs`, which I saw fail without the fix.
