# A killed log monitor went unnoticed

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `killed_log_monitor_blocks_quorum.sh`.

**Symptom.** Booted members waited for the report of a member whose etcd was running.

**Cause.** Nothing tied etcd to its monitor.

**Fix.** The kernel kills etcd when the monitor's end of a pipe closes, and the service manager restarts
both.

**Test.** `test_etcd_ends_with_its_log_monitor`. It failed on that version.
