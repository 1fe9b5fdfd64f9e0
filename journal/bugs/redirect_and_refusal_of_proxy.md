# A redirect bypassed https_proxy, and a proxy's refusal was repeated

Found by a tester (a model), area `storage`.

## Symptom

After a redirect from HTTP to HTTPS, the request went directly to the server. By reading: status 407 for CONNECT was
repeated for two minutes.

## Cause

The proxy was selected once, by the given URL's scheme. libcurl 7.88 reports a refused tunnel as `CURLE_RECV_ERROR`.

## Fix

The end of a redirect's headers selects the proxy for its `Location`. A tunnel's status that is not temporary ends the
request.

## Rejected

Following redirects outside libcurl would duplicate its rules for passing on a URL's password.

## Test

`RedirectToHttpsUsesItsProxyWhoseRefusalIsFinal`.
