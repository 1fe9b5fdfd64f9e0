# URLs were compared by their redacted or literal text

Found by a tester (a model), areas `commit` and `storage`.

## Symptom

A used `--job-key` returned the earlier job for a URL with another `versionId`. Mate BAMs at `?id=1` and `?id=2` counted
as one file. `--output S3://B/K` and `s3://B//K` replaced the input `s3://B/K`.

## Cause

The first two compared names without their queries, and the third compared spellings.

## Fix

`RemoveUrlSignature` keeps the user and every parameter but those of a known signature. A job's digest has a further part with those names, and a stored digest matches if it is a prefix of the new one.
`MayNameS3Object` ignores the case of scheme and bucket, repeated slashes and dot segments, and recognizes an object's
HTTP URL in both styles.

A second tester (a model) found three gaps in the first fix. Signatures in lower case, as from `gsutil signurl`, counted
as other inputs; names are now compared in any case. One BAM object with two unknown tokens counted as two files; equal
ETags now identify it. A key matched after a link had got another target; the digest now has parts for the targets, which
a submission omits if a path no longer exists.

## Rejected

Accepting either of two digests of one length would let a new record without a query match a later URL with one.

## Cost

A URL with a changing token of an unknown kind counts as another input of its key. An output is refused if an HTTP input
on any server has the path `/BUCKET/KEY`.

## Test

`tests/storage/test_url_identity.py`, `UrlIdentityTest`.
