# Profiles missed scripts that start through env

Found by a tester (a model), area `pipelines`. Scripts: `upstream_kraken2_forks_its_wrapper`,
`upstream_hisat2_is_refused`, `fork_in_misses_env_script`.

**Symptom.** The upstream releases of kraken2 and hisat2 always failed.

**Cause.** After `env`, the process has its interpreter's name. hisat2's statistics helper, which Debian omits, had no
profile.

**Fix.** The script's name counts if its first line starts that interpreter through `env`. The helper gets an empty
file. Only an abridged helper was run, and no repeat index, for which hisat2 uses the read lengths.

**Test.** `test_profile_applies_to_script_that_starts_through_env`. Seen to fail on the old code.

A tester (a model) found a regression, `fork_in_forks_env_script_of_equal_name`: `--fork-in bwa` selected a shell script
named `bwa`. Shells are exempt now. Test: `test_fork_in_skips_a_shell_script_with_the_name_of_the_program`.
