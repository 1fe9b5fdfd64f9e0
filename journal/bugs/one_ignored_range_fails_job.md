# One ignored range fails a job

Found by a tester (a model), area `storage`.

**Symptom.** One reply with status 200 to a range request fails the job as if the input had changed. So does a weakened or dropped ETag, a refused condition, or one reply of another mirror.

**Cause.** A reply had to be exactly the expected one, and any other was final.

**Fix.** The headers of a reply decide whether its bytes are used, and the range is cut from it. Another version is looked up on other connections first. See [the design](../http-client.md).

**Test.** `UrlRangeTest`, `IgnoredFirstRangeMakesNoStream`, `StreamAndSuccessorFindTheMirrorOfTheirVersion`.
