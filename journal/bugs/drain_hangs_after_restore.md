# `drain` waited forever for a result that no host had

Found by a tester (a model), area `administration`. Scripts: `drain_hangs_after_restore`.

**Symptom.** A restored ledger listed replicas that had been removed since the backup.

**Cause.** The copy failed in every pass, so the entry stayed.

**Fix.** If both hosts report the loss, the entry moves without a copy. Reads still report the loss, and the
janitor logs it.

**Test.** `test_drain_ends_although_a_listed_result_no_longer_exists`. It fails without the fix (seen).
