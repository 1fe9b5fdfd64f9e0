# Under Apptainer's `--containall`, clones left the Slurm allocation

- Found by: a tester (a model), area `access`.
- Symptom: `flockfork run -- apptainer exec --containall` put clones on any host, without a message.
- Cause: `run` exported only `FLOCKFORK_*` to Apptainer, so the library saw no node list.
- Fix: it exports `SLURM_JOB_NODELIST*` too. Copying the list to `FLOCKFORK_CLONE_HOSTS` would have made a `map` inside
  the container refuse allocations with a node outside the pool.
- Test: `test_apptainer_with_a_clean_environment_gets_the_slurm_allocation`, which fails on 0.4.0.
