# Buckets in two regions are refused

Found by a tester (a model), area `storage`.

**Symptom.** With inputs in two regions, each value of `AWS_REGION` fails and advises the other.

**Cause.** A job had one region.

**Fix.** Each process learns a bucket's region from the refusal, and signs again. It never follows the redirect's address. See [the design](../http-client.md).

**Test.** `EachBucketIsSignedForItsRegion`, `test_every_request_is_signed_for_the_region_of_its_bucket`.
