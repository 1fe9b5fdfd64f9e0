# Ctrl-C lost a message or a barrier

Found by a tester (a model), area `clients`: `python_interrupted_receive_loses_message`.

**Symptom.** A message that arrived within 250 ms after SIGINT was never returned.

**Cause.** The library call succeeded, and `KeyboardInterrupt` then discarded its result. `wait_barrier` had the same fault.

**Fix.** The result is stored without intervening bytecode, and the handle keeps it for the next call.

**Test.** `test_call_that_succeeds_during_an_interrupt_is_repeatable` in `tests/pool/test_python_package.py`. Both cases failed on 0.4.0.
