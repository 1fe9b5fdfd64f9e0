# `GuestContinuesWheneverTheDeadlineExpires` failed once

Found by a reviewer of the journal (a model): entry C11, a fix that nobody had verified.

**Symptom.** One failure during the development of 0.4.0, whose message was not kept.

**Cause.** `join` returns before an exiting tracer thread has detached, so the next capture can take it for a debugger. That race is now shown to
exist. That it caused this failure remains an inference: without the fix, 143 runs on an overloaded machine did not hit the window.

**Fix.** `TracerThread` already waited for the exit. With it, 108 further runs passed at a load average of 150 to 300.

**Test.** `TracerThreadTest.TraceesAreDetachedAfterTheDestructor` widens the window with a file that is slow to close. It failed in 20 of 20 runs
without the wait, and in none with it.
