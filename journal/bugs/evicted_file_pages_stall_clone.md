# Evicted pages of an inherited file arrived at 45 a second

Found by a tester (a model), area `transport`: `evicted_file_pages_stall_clone`.

**Symptom.** A clone read 15 MiB in 56 s of a file that its sibling had read before.

**Cause.** A read faulted on its first page and hinted the others. The server ignores hints for pages that it has sent, so each page took
one retry.

**Fix.** A read faults on every evicted page at once, and on every missing page when it retries.

**Test.** `ReceivedImageTest.FileReadFaultsOnEveryPageThatItsHintDoesNotBring`. It failed before the fix.
