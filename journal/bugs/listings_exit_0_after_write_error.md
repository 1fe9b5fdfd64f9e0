# Listings exited 0 after a write error

Found by a tester (a model), area `operations`. Scripts: `listings_exit_0_after_write_error`.

**Symptom.** `hosts`, `forks`, `inspect` and `top` succeeded on `/dev/full`.

**Cause.** Nothing checked `std::cout`.

**Fix.** The wrapper of every command flushes and checks it.

**Test.** `test_listing_fails_if_it_cannot_be_written`. It fails on 0.4.0 (seen).
