# A clone fails when it appends to its parent's log

Found by a model.

**Symptom.** The parent appends to a served log after the fork. A clone that opens it for appending fails, although it reads no byte.

**Cause.** overlayfs copies the file at that open, and timestamps cannot tell an append from a longer rewrite.

**Open.** None of these was built:

| Option | Why not |
|---|---|
| Copy the present bytes if the thread is in an `open` with `O_APPEND` | The view sees no later read of the copy, so a clone could commit later bytes |
| The same, and fail the commit if inotify shows a read of the copy | A mapping gives no event, and the archive or merged output would have the parent's later lines |
| Checksums of likely logs, taken at the fork | Reads files in each fork that no clone may use, and covers only the directories that it guesses |

**Test.** `tests/known_bugs/scripts/append_to_served_log_fails_clone.sh`.
