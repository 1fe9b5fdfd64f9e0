# Secrets of URLs reached the job's record by four routes

Found by a tester (a model), area `storage`.

## Symptom

`flockfork jobs` and etcd had the query of a URL in `--job-key`, the keys of `s3://KEY:SECRET@BUCKET/`, and a password
with a slash in an input or a proxy.

## Cause

The key was stored as given. `RedactUrl` skipped S3 URLs, and ended the user's part at the first slash. libcurl quotes a
proxy that it cannot parse.

## Fix

A hash of the URL without its signature replaces the secrets in a key; a lookup also tries the given key, which stored
records can have. A colon that no port follows starts a password, which ends at the last `@`. An S3 URL with keys is
refused, and libcurl's message is replaced.

## Cost

`jobs` shows such a key with the hash. An unencoded password that starts with digits and a slash still looks like a port
and a path.

## Test

`test_secret_reaches_no_message_or_record`, `RedactionRemovesEverySecret`.
