# An input that became unreadable hung its job

Found by a tester (a model), area `map_data_path`.

## Symptom

The job stayed at 40% after the server of a FUSE mount had lost the input.

## Cause

The read error of the submitting host's daemon counted as an outage of that host, which workers wait out without a
limit.

## Fix

That error is a loss of data, so it fails the task, and after `--max-attempts` the job.

## Test

`ReadErrorOfAPublishedFileIsNoOutage`.
