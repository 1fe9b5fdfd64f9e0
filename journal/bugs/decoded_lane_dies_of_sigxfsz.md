# `map` died of SIGXFSZ under `ulimit -f`

Found by a tester (a model) of input data.

**Symptom.** Under `ulimit -f 2000`, a job with a zstd or BAM input and a pipe as its output ended with status 153 and no message.

**Cause.** The command copies such a lane into files of up to 8 MiB in `data_directory`, under its caller's limit.

**Fix.** It starts a new file before it would pass the limit. It also blocks SIGXFSZ, so any other write beyond the limit fails the job with "File too large",
as does a limit below one chunk of 256 KiB. Raising the limit is no option: the user has set it for the output.

**Cost.** More files under a limit below 8 MiB.

**Tests.** `test_decoded_lane_stays_within_the_file_size_limit`, `test_output_beyond_the_file_size_limit_is_an_error`.
