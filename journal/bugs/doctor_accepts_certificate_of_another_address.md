# `doctor` accepted an etcd member's certificate for another address

**Found by.** A tester (a model), area `administration`, as a lead.

**Symptom.** The check passed for a certificate that the other members refuse.

**Cause.** It verified only the signature and the dates.

**Fix.** On a member's host it verifies the address too. The remedy also covers an authority that expires.

**Test.** `test_doctor_rejects_a_members_certificate_for_another_address`. It was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
