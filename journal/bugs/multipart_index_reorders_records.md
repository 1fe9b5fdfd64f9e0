# A minimap2 index of several parts changed the order

Found by a tester (a model), area `followup_map`.

**Symptom.** The records differed in order from a plain run's.

**Cause.** minimap2 reads its input once for each part.

**Fix.** A job of several tasks is refused when a task of minimap2 has read its input twice. The index's file offset at
the fork point would show it earlier, but misses a last part that fits the read buffer.

**Test.** `test_index_of_several_parts_is_refused`. Seen to fail on the old code.
