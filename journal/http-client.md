# The HTTP client: addresses, slow connections and versions

The client assumed one address, one region, and a server that answers each request exactly as asked. Testers (models) broke six jobs with that.
The data path will send more requests from more hosts, so one bad connection has to cost seconds at most.

## Addresses

| Option | Outcome |
|---|---|
| A connect timeout alone | libcurl 7.88 gives each address half of the remaining time, so this handles dropped packets. Each new connection pays again, and an address that accepts is never left |
| Resolve names ourselves, and pin one with `CURLOPT_CONNECT_TO` | Rejected from the source: it turns a proxy into a tunnel, and the target of a redirect is unknown beforehand |
| `CURLOPT_DNS_SHUFFLE_ADDRESSES`, and refuse the socket of a failed address | Chosen. `baller_start` continues with the next address after `CURL_SOCKET_BAD`. It covers proxies and redirects |

The callback sees one address at a time, so it cannot know that it refuses the last one. A transfer that has skipped all addresses is repeated at once
with the best of them, which sends no packet to the server in between.

"Best" was first meant to be the earliest failure. Then one `SlowDown` of the healthy address would send the retry to the silent one. A fixed order of kinds
fails the other way: one broken connection would keep a request on an address with status 503 for good. So a penalty is the lost time, and doubles.

## Slow connections

`CURLOPT_LOW_SPEED_LIMIT` counts the wait for a reply and the time in which our consumer blocks, and its fixed limit fails a storage that is slow everywhere.
The progress callback compares a window of 3 s with a learned rate instead. The first connection of a process has nothing to be compared with, so the
estimate starts at 8 MB/s and halves with each replacement. `TCP_NOTSENT_LOWAT` keeps megabytes in the send buffer from counting as sent.

A second request beside the slow one was not built. Two writes of one part number at once are what MinIO handles badly.

## Completions

Nothing tells a server that works silently from one that will never answer, and a second completion beside the first could meet half-deleted parts.
So three other signs are used: the address has just answered a request, its host acknowledges keepalive probes, and `HEAD` does not show the object yet.
`Expect: 100-continue` would prove that the server reads the request, but costs a timeout on each server that ignores it.

The limit is a live server that loses the request without closing the connection. That now costs 10 minutes instead of 10 s.

After status 409, the output and the placeholders get new recorded uploads. An index or a report is renewed after the commit, without a record, under its
object ID and with a new condition. SIGKILL between that upload's creation and its completion leaves it to the bucket's lifecycle rule. A successor
controller lacks the bytes, and can only repeat the completion.

## Versions

Accepting another ETag with the same size and `Last-Modified` would serve all mirrors, but two writes in one second look exactly like that. Comparing
samples of the bytes proves nothing either. So a job stays with one ETag, and looks for it on new connections, which keep-alive then holds.

`curl_easy_reset` of 7.88.1 keeps cookies and leaks the list of cookie files, so each transfer first sets `CURLOPT_COOKIEFILE` to null.

## Measurements

One run each of the testers' scripts, on a local pool with MinIO, on a machine that was shared with builds.

| Case | Before | After |
|---|---|---|
| Nine jobs on names with one bad address of two; the control takes 7 s | Jobs fail | 6 to 10 s each. The address with status 503 gets 13 requests in all |
| One connection of 50 kB/s; the control takes 5 s | Over 30 s | 5 s, with 262 kB on that connection |
| A completion of 18 parts with 700 ms for each rename | The job fails | 29 s, and each part is uploaded once |

The column "Before" is the testers' report.
