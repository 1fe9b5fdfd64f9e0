# The daemon aborted when it could not create a thread

- Found by: a tester (a model), area `documented`, script `daemon_aborts_without_threads`.
- Symptom: 100 connections to a daemon at its address-space limit ended it, and with it every clone of the host.
- Cause: about 45 places construct a thread, and none caught `std::system_error`. gRPC starts threads too.
- Fix: `flockforkd` defines `pthread_create`, which repeats the call after `EAGAIN`. So every start waits, those of
  libraries included. Waiting alone can deadlock, if all threads belong to work that needs one more. New work therefore
  uses `TryStartThread`, which fails at the limit and while another start waits: a connection stays unserved until a
  thread is free, and a capture or a restore is refused.
- Rejected: an error path at each start, because many are in constructors or after a commit, and gRPC's are out of
  reach. A reserve of idle threads would cost every daemon those threads at all times.
- Remaining: a limit below the need of the work that has been accepted stalls that work until the limit is raised. The
  log says so every 10 s. A failed allocation of heap memory still aborts.
- Descriptors: I found no abort by reading, nor by forks with few free descriptors on either host.
- Tests: `tests/pool/test_daemon_limits.py`. The test of threads fails on 0.4.0.
- A reviewer (a model) showed with `descriptor_limit_fails_calls` that calls failed at once at the descriptor limit. The
  caller's identification now waits up to 5 s for a descriptor. Later steps of a call can still fail.
