# A container's log path renamed a file of the host

**Found by** a tester (a model), area `access`, with the script `resident_job_renames_host_file_of_container_path`.

**How it showed.** After `serve` had ended, the job renamed the host's `run.log` over `run.log.stale`.

**Cause.** Without its parent, the job resolved the paths on the submitting host, and the rename replaced its target.

**Fix.** The job renames nothing if the lost parent had its own mount namespace. Logs get the first unused
`NAME.stale[.N]`, like merged files.

**Test.** `test_stale_logs_after_the_end_of_a_resident_parent` in `tests/pool/test_map_side_effects.py`. Seen to fail
with 0.4.0.
