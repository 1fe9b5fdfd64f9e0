# An intact zstd file was called corrupt

**Found by** a tester (a model), area `map_data`, with the script `long_window_zstd_is_called_corrupt`.

**How it showed.** A file of `zstd --long=28` was refused as truncated or corrupt.

**Cause.** libarchive keeps zstd's default window limit, and has no option for it.

**Fix.** That error names the limit and the command that converts the file.

**Test.** `LaneDecoderTest.NamesConversionOfZstdWithLongWindow`. Seen to fail with 0.4.0.
