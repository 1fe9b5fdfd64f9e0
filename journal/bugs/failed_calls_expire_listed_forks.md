# Failed calls displaced finished forks

Found by a tester (a model), area `administration`. Scripts: `failed_calls_expire_listed_forks`.

**Symptom.** The only listed fork expired after 60 s.

**Cause.** Aborted records counted against `retention.max_fork_count`.

**Fix.** Each phase has its own count, so etcd can hold twice as many records.

**Test.** `AbortedCallsDoNotCountAgainstTheRetainedForks`. It fails with the fix disabled (seen).
