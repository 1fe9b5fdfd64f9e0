# A starting daemon denied access to users other than root

Found by the stricter promise checker (a model ran it), in a `rapid` episode.

**Symptom.** `ff_fork` returned `-EACCES` instead of `-ECONNREFUSED` while the daemon restarted.

**Cause.** The socket had mode 0755 between `bind` and `chmod`.

**Fix.** `UnixServer` binds on a thread with a umask of its own, which is 0. Binding another name and renaming it
would have shortened the longest usable path.

**Test.** `SocketNeverDeniesAccessWhileTheServerStarts`. It fails on the old code (seen).
