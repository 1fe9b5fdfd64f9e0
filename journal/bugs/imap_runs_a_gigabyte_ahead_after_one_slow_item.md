# `imap` ran up to 1 GiB ahead

Found by a tester (a model), area `clients`: `imap_runs_a_gigabyte_ahead_after_one_slow_item`.

**Symptom.** After one slow item, the clones were 583 MiB ahead of a stalled caller.

**Cause.** The scheduler raises its limit by the largest backlog behind a late task, up to the window of 1 GiB.

**Fix.** `imap`'s window is the promised 64 MiB. A slow item therefore stops the other clones sooner. Decaying the limit instead would idle
the workers of `flockfork map`.

**Test.** `test_slow_item_does_not_let_imap_run_far_ahead` in `tests/pool/test_python_package.py`. It failed on 0.4.0.
