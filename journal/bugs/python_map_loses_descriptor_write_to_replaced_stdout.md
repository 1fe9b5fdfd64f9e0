# A write to the descriptor of a redirected `sys.stdout` was lost

Found by a tester (a model), area `clients`.

**Symptom.** Under `redirect_stdout(file)`, an item's `subprocess.run(..., stdout=sys.stdout)` wrote only to the clone's log, and `map` succeeded.

**Cause.** The forwarding stream's `fileno` returned 1.

**Fix.** If it replaces a file, it raises `io.UnsupportedOperation`. A notebook's stream keeps the log's descriptor.

**Test.** `test_descriptor_of_a_redirected_stdout_raises`, seen to fail on the old code.

A tester (a model), area `rmap`, showed that this missed wrappers such as `NamedTemporaryFile`. Now any stream counts whose descriptor is not 1 or 2, except
ipykernel's. The test's second case was seen to fail before.
