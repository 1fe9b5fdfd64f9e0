# A clone's SQLite reader fails its own clones

Found by a reviewer (a model). It is open.

**Symptom.** A clone forks, and then opens a served file for writing without a write, as each SQLite reader does. Its own clone's open of that file fails the attempt.

**Cause.** overlayfs [copies the file](sqlite_reader_copies_served_database.md), and the copy has a change time after the nested fork.

**Left to try.** The nested fork could serve the lower file if its snapshot of the upper layer lacks the name. Equal sizes and modification times would not do, since a program can restore them.

**Test.** The known issue of this name.
