# One skewed clock fails s3 job

Found by a tester (a model), area `storage`.

**Symptom.** If S3 rejects one clone host's requests with RequestTimeTooSkewed, the whole job fails, and the message blames the credentials. The proxy gives that reply to host2.

**Cause.** Every status 403 was final for all hosts.

**Fix.** `RequestTimeTooSkewed` is a fault of the host, so its worker returns the task and leaves, and the message names the clock. The reply to HEAD has no code,
and read as an absent object; there the `Date` header decides, which has no test.

**Test.** `test_skewed_clock_of_one_host_costs_only_its_tasks`, `test_skewed_clock_of_the_submitter_is_named`.
