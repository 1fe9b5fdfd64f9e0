# Crashes of tasks grew etcd's database

Found by a tester (a model), area `core`.

**Symptom.** 32 crashes per second grew the database to 275 MB. New forks of all users fail at 1 GiB.

**Cause.** Each crash rewrites its clone's record twice. That record listed up to 1,000 earlier attempts, and etcd keeps up to 60 s of writes.

**Fix.** The record lists crashes only among its first 128 attempts, and counts the others, as it did beyond 1,000. By calculation, a rate of crashes now takes an eighth of the space. The load was not run again.

**Cost.** `inspect` and `logs` omit more crashed attempts. The growth is still proportional to the rate of crashes.

**Test.** `TaskCrashesUseNoAttemptAndKeepTheRecordBounded`, which expected 1,000 entries before.
