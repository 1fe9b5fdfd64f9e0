# Secrets of URLs escaped by further routes

Found by a developer (a model), with a test that puts a marked secret into each part of each option and variable that can get a URL.

| Route | Where the secret appeared | Cause |
|---|---|---|
| A URL without a scheme, or with one slash, as path libraries leave it | Error, record, report | Only `://` made a name a URL |
| A comma in a mistyped URL | Record | The rest counted as a further lane |
| A second URL in one word, such as a job key, a script or a mistyped lane | Record | Only the first URL was redacted |
| A slash in the password and an `@` in the query | Error, record | The password was taken to end at the last `@` |
| A mistyped URL for `--output`, `--report`, `--file-prefix` or `--collect-directory` | Error, record | It counted as a path |
| A URL for an unknown option, or one that takes no URL | Error | CLI11 quotes the argument |
| A URL among the program's arguments | The records of forks, parents and images; the refusal of an unlisted command | Only the job's record was redacted |
| A fragment | `/proc/PID/cmdline` | The overwriting had rules of its own |

By reading: a job that failed before its S3 settings were loaded sent its `--report` without them, so to Amazon's endpoint instead of the user's.
It now writes no report. That has no test, since the old code would contact that endpoint.

**Fix.** `RedactUrl` handles any text and those forms, and every route uses it, the command line included. A name that resembles a URL and leads to
no file or directory is refused as one. The proxy and endpoint variables showed no leak.

**Limit.** An unencoded password that starts with digits and a slash, or has an `@` before a slash, gives a valid URL of another host, and is shown as that.

**Cost.** A listed command ends at the first `?` or `#` after a URL. A job key of the form `NAME?PARAMETER=` or `USER:PASSWORD@DOMAIN/` is listed with a hash.

**The fix caused a bug,** which a tester (a model) found: the key `S1:L001@run42/align` and the file `x?a=b.fq` were listed in redacted form. A host without a scheme now needs a dot or a
port, and a usable path stays as it is. `test_names_that_only_resemble_urls_are_listed_as_given` failed before that.

**Tests.** `tests/storage/test_url_secrets.py` and `RedactionRemovesEverySecret`. The latter no longer expects `/a?b://c@d` unchanged, since a script can have a `?` before a URL.
