# `commit_result_file` dropped the text after `next`

Found by a tester (a model), area `clients`: `commit_result_file_drops_text_after_next`.

**Symptom.** After `csv.reader` or `next(file)`, the result lacked up to 8 KiB, or was empty. A seekable text file also kept its CRLF, unlike `read`.

**Cause.** The call seeked the descriptor to `file.tell()`. Its own `flush` had enabled a `tell` that ignores the text which the iteration had decoded.

**Fix.** Every text file is read through `read`, like a decompressor. Calling `tell` first would miss a program's own `flush`. The cost is a temporary copy.

**Test.** `test_result_file_has_the_text_after_an_iteration`.

A tester (a model), area `python`, then lost rows through a reader of `codecs`, which forwards the attribute `raw`. The type of `read(0)` now decides (`test_result_file_can_be_a_codec`).
