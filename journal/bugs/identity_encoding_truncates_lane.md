# A broken reply with `Transfer-Encoding: identity` counted as whole

Found by a tester (a model), area `clients`.

**Symptom.** The server also sent `Content-Length`, and its connection broke once. `map` exited 0 with half of the reads.

**Cause.** libcurl and the size check ignore the length beside any transfer encoding, but the test for a reply that only the connection's end delimits did not.

**Fix.** It does now, so such an input is downloaded until two downloads agree.

**Test.** `IdentityEncodingLeavesTheReplyUndelimited`.
