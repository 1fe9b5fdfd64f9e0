# A script named `STAR_align.sh` passed for STAR

Found by a tester (a model), area `clients`. Scripts: `script_named_star_skips_rest_when_detached`, `script_named_star_gives_helper_first_lane`, `script_named_star_reads_placeholder`.

**Symptom.** `map --detach` accepted the script, and succeeded without running its later steps. With two lanes, an attached job gave the script the first
lane's path, so that a static helper counted a third of the reads. Its shell also got STAR's fork point, so `wc -l <"$1"` read the placeholder and counted 0.

**Cause.** `FindProfile` matched only the file's name against the profiles' globs, such as `STAR*`.

**Fix.** A script passes only for a profile of a wrapper, or if its name matches the glob without wildcards, as Debian's scripts `STAR` and `bowtie2` do.
The first fix changed only `IsKnownProgram`, and so missed the third script. Narrower globs were rejected: executables such as `STAR-2.7.10b` would lose their profile.

**Tests.** The two `test_script_with_an_aligners_prefix_*`, and the refusals of `--detach` in `test_job_records.py`. All fail on the old code (seen).

**A regression.** A reviewer found that Debian's launcher `STARlong` was then refused with `--detach`. The glob now names it: `KnowsOnlyTheLauncherScriptsOfAnAligner`.
