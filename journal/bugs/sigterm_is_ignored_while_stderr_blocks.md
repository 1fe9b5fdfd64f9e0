# SIGTERM had no effect while standard error blocked

**Found by** a tester (a model), area `map_data`, with the script `sigterm_is_ignored_while_stderr_blocks`.

**How it showed.** `map` and its clones kept running behind a stalled pager.

**Cause.** The only thread that can abort the job also wrote the progress.

**Fix.** The progress, the output's `fsync` and a report to a stream are on other threads. After a signal and the
cleanup, the last messages get 3 s.

**Test.** `test_signal_ends_job_whose_standard_error_blocks` in `tests/pool/test_map.py`. Seen to fail with 0.4.0.
