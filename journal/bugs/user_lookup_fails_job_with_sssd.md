# A user lookup failed a job on hosts with SSSD

Found by a tester (a model), area `everyday`, as a regression since 0.4.0.

**Symptom.** A task's `getpwuid` failed the job, because `/var/lib/sss/mc/passwd` differed between the hosts.

**Cause.** The list of files that describe a host lacked the caches of name services.

**Fix.** It has those of SSSD, systemd, nscd and NIS.

**Test.** `TaskFileLogTest.OmitsTheCachesOfNameServices`, which was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
