# A directory of mode 711 fails a clone although its mode is unchanged

Found by a reviewer (a model). It is open, and a regression of [the check for lost permissions](changed_mode_gives_eacces.md).

**Symptom.** The input is below another user's directory of mode 711. A repeated `chmod` or a `cp -a` moves that directory's change time after the fork, and the lookup fails the attempt.

**Cause.** The mode at the fork is unknown, so the directory may have been readable then.

**What failed.** Testing only the permission to search passed the script, but `chmod 711` of a readable directory then gave a clone an empty `glob`: its kernel denies the listing without a request. A wrong answer is worse.

| Option, not built | Why not |
|---|---|
| Ask the watch for deletions | `cp -a` and a repeated `chmod` give the same `FAN_ATTRIB` as a real change |
| Grant the permission to read through the ACL, and fail only the listing | `access` and `test -r` would then succeed where the parent's fail |

**Test.** The known issue of this name.
