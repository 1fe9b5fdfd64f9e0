# The last clone was dismissed after a host loss

Found by a tester (a model), area `history`: `last_clone_is_dismissed_after_host_loss`.

**Symptom.** On a contended pool, one host loss failed an elastic job.

**Cause.** The lost attempt's stream held the last task for 5 s, so its successor looked redundant.

**Fix.** A clone ID with two streams is not dismissed. Closing the older stream was rejected: a superseded attempt that reconnects would
evict its successor.

**Test.** `test_restarted_clone_is_not_dismissed_beside_its_lost_attempt` in `tests/pool/test_elastic_jobs.py`. It failed on 0.4.0.
