# Two liveness bounds had been widened, and no scenario had 64 clones

**Found by.** A model, by reading the history: c8b9196 changed the recovery bound from `3 W + 10 s` to `(2 + D) W + 10 s`, and
the total traffic from `2 N` to `2 (N + D)` images.

**Symptom.** With 2 to 12 clones, 1,301 new seeds met the original bounds without any change. With 64 clones, three of 142 seeds broke a bound,
all on the relay.

| `--clones 64 --first-seed` | Figure | Bound | Before | After |
|---|---|---|---|---|
| 8000030 | Recovery | 30.0 s | 44.9 s | 22.8 s |
| 8000040 | Recovery | 33.9 s | 36.8 s | 25.9 s |
| 8000052 | Images from the server | 4 | 4.7 | 2.8 |
| 8000052 | Time of the healthy clones | 5.2 s | 5.7 s | 4.4 s |

**Cause.** I traced the first. The verdict "degraded" outlasted the restored links by up to 30 s. The remaining relays could carry only a third of the link rate, and always
had frames to forward. The only helper therefore never sent anything, and three removed hosts waited 18 s for the stream to end.

**Fix.** Both bounds are restored. Among over four hosts a verdict now lasts at most 5 s beyond its symptom, so a bad link is tried as a relay more often. The
"after" column also includes the first version of [the limit on repairs](fault_replies_overflow_saturated_link.md), which alone left the first seed above its bound.

**Test.** `RandomScheduleTest` has the original bounds, and `LargeGroupScheduleTest` has three seeds with 64 clones, among them 8000052.
The other two seeds above take too long for the test suite.

A second run found two more violations in 84 seeds with 64 clones (8200028, 8200047). Both pass since the limit on repairs was corrected. On the final code,
855 new seeds from 9200000, and 64 with 64 clones from 8400000 and 8500000, broke no bound. That is too few to exclude violations with 64 clones.
