# An incomplete reply made a lane empty

Found by a tester (a model), area `storage`.

## Symptom

A connection that ended inside the headers of a download, or status 416 for the first range, gave a job without that
lane's reads and with status 0.

## Cause

libcurl reports success if a connection ends before the blank line. Status 416 counted as the proof of an empty
resource. A stream was never compared with the first reply for its URL.

## Fix

A reply needs the end of its final headers, or it is repeated. A first reply without a byte is followed by a request
without a range, and only that can show an empty input. A stream must have the size and the strong ETag of the first
reply. If a body has neither a size nor chunks, two downloads must end at the same byte. The retry timeout starts again
when a download gets further than before.

A reply with only the start of a range failed the job; the rest is now requested (`ServerCanLimitTheSizeOfARange`).

A second tester (a model) found that `Content-Length: 0` beside a chunked body still gave an empty lane, and that the
confirming download failed on a gzip header with the time of the request. Chunks now override the length, and that download
only has to end at the same byte.

## Rejected

Refusing such servers would end CGI and HTTP/1.0 sources. The first version trusted the size in a 206 reply to a request
without a range; the test's one-byte reply then passed for the whole stream. `Last-Modified` is not compared for
streams, since generated content has the time of each request.

## Cost

One further request for an empty input. A server that delimits its body by closing the connection sends it twice. Two
such downloads that break at the same byte still pass for the whole.

## Test

`UrlReplyTest` cuts each request's reply at every byte for six kinds of server, and replaces it with 16 wrong replies.
`StreamOfAnotherVersionFails`.
