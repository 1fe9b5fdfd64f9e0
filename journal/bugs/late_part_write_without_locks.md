# A late part changed a published file where locks do not work

Found by a tester (a model) of commits, on GlusterFS without its lock translator.

**Symptom.** A host was paused inside a write. The job succeeded, the user rewrote the output in place, and the resumed host wrote its part into it.

**Cause.** The commit took a failed lock call for "no writer". With `nolock` or `localflock`, the call even succeeds.

**Fix.** A writer that does not share the controller's mount and kernel keeps a marker file in a subdirectory. The commit removes that directory, which the server
refuses while a marker exists, and after which no marker can be created. If that fails for 2 s, a copy is published.

**Cost.** One more file is created and deleted for each part. A host that dies inside a write now costs 2 s and a copy too. If the disk has no room for that
copy and no lock is held, the original is published as before, since the marker is most likely a dead host's.

**Tests.** `SharedOutputTest.WriterWithoutVisibleLockCannotChangePublishedFile` and `WriterOfAnotherHostNeedsItsMarker`.
