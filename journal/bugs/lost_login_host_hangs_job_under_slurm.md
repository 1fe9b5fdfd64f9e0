# The job of a lost login host never ended under Slurm

Found by a tester (a model), area `operator`.

**Symptom.** Only the compute nodes had `slurm.require_allocation`. After the loss of the login host, its attached job stayed `running`, and `wait`, `kill` and `remove` never returned.

**Cause.** The login host had stored the submitter's credentials, so the job waited for a cleanup. Every live host refuses to start one, and the scheduler handled that only for detached jobs.

**Fix.** Once every live host has refused, the job ends like that of a sandboxed `map`: `unknown`, or `killed` if it cannot have begun its commit.

**Cost.** The partial output stays, unless that `map` returns.

**Test.** `test_job_of_a_lost_submitter_ends_if_all_other_hosts_require_an_allocation`, seen to fail on the old code.

**Not changed** (`slurm_node_reboot_leaves_unknown_job`, from the same tester). A job that was submitted on a node with that setting gets no cleanup either, and is `unknown` after the node's reboot.
A cleanup is a process of the user outside any allocation, which the setting forbids. The manual now names this case.
