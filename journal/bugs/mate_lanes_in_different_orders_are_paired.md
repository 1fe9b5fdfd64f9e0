# Lanes in different orders were paired

**Found by** a tester (a model), area `followup_map`, with the script `mate_lanes_in_different_orders_are_paired`.

**How it showed.** 3,000 of 3,000 pairs were wrong, with status 0.

**Cause.** Only the total record counts were compared.

**Fix.** Unequal lanes are valid, so the names of the pair at each lane's start are compared. They may differ by a
marker: one character, or a word without digits. A lane's number can look like one, as in `run1.1` and `run2.1`, so the
job also fails once a name shows up in the other input at another lane's start. Mates with unrelated names now need one
lane each, or a stream.

**Test.** `TaskCutterTest.RefusesMateLanesInDifferentOrders`. Seen to fail with 0.4.0.
