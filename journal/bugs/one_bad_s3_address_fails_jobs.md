# One bad address of an endpoint fails jobs

Found by a tester (a model), area `storage`.

**Symptom.** If one of the two addresses of an endpoint drops packets or answers with status 503, jobs fail or take minutes.

**Cause.** The client had no connect timeout, so libcurl never reached the second address before our stall timeout. A retry used the same handle, with its connection and its order of addresses.

**Fix.** A connect timeout, shuffled addresses, a penalty for each failed address, and a new handle for each retry. See [the design](../http-client.md).

**Test.** `BadAddressTest`, `ConnectionsSpreadOverTheAddresses`, `RetryUsesANewConnection`.
