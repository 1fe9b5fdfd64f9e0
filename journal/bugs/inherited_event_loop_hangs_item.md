# Inherited event loop hangs item

Found by a tester (a model), area `clients`.

**Symptom.** The parent has an idle asyncio loop, as a library's synchronous wrapper does. An item runs it and awaits a thread. The loop's socket pair is detached and never ready, so map waits forever.

**Cause.** By reading, in `checkpoint/files/file_capture.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/inherited_event_loop_hangs_item.sh`, an expected failure.
