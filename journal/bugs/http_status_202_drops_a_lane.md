# HTTP status 202 silently dropped a lane

Found by a tester (a model), area `map_data_path`.

## Symptom

A job with two HTTP lanes succeeded with the reads of one.

## Cause

Any 2xx reply with `Content-Length: 0` counted as an empty file.

## Fix

An input needs status 200 or 206.

## Test

`test_reply_without_content_is_no_empty_input`.
