# A result that was read out of order never expired

**Found by.** A tester (a model), by reading.

**Symptom.** The parent had read every byte, as threads that read parts do, and the result stayed uncollected.

**Cause.** The daemon tracked only a prefix.

**Fix.** It tracks up to 1,024 separate ranges of each result. Further ones are not counted, so such a result stays until `flockfork remove`.

**Test.** `test_reads_in_any_order_collect_a_result`. It failed on the old code.
