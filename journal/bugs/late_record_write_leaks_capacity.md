# A late write created a record that nobody aborted

**Found by.** A tester (a model), area `cluster`. Scripts: `late_record_write_leaks_capacity.sh`.

**Symptom.** The queue counted an idle host as occupied for good.

**Cause.** `AbortFork` took a missing record as final while the creating write was in flight.

**Fix.** It creates the record as aborted, so that the late write's comparison fails.

**Test.** `test_fork_whose_creating_write_is_lost_gets_an_aborted_record`. It failed with 0.4.0's
programs.
