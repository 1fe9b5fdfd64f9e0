# A redirect with a cookie fails a job

Found by a tester (a model), area `storage`.

**Symptom.** A URL whose redirect sets a session cookie fails with "Maximum (10) redirects followed".

**Cause.** libcurl's cookie engine was off.

**Fix.** It is on, and emptied after each request. See [the design](../http-client.md).

**Test.** `RedirectGetsItsCookieAndAnotherHostNoSecret`.
