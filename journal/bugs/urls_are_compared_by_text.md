# URLs were compared by their redacted or literal text

Found by a tester (a model), areas `commit` and `storage`.

## Symptom

A used `--job-key` returned the earlier job for a URL with another `versionId`. Mate BAMs at `?id=1` and `?id=2` counted
as one file. `--output S3://B/K` and `s3://B//K` replaced the input `s3://B/K`.

## Cause

The first two compared names without their queries, and the third compared spellings.

## Fix

`RemoveUrlSignature` keeps the user and every parameter but those of a known signature. A job's digest with an HTTP
input has a second half with those names, and a stored digest matches if it is a prefix of the new one.
`MayNameS3Object` ignores the case of scheme and bucket, repeated slashes and dot segments, and recognizes an object's
HTTP URL in both styles.

## Rejected

Accepting either of two digests of one length would let a new record without a query match a later URL with one.

## Cost

A URL with a changing token of an unknown kind counts as another input of its key. An output is refused if an HTTP input
on any server has the path `/BUCKET/KEY`.

## Test

`tests/storage/test_url_identity.py`, `UrlIdentityTest`.
