# The endpoint in a profile's services section was ignored

Found by a model that compared the code with its dependencies' sources.

## Symptom

A profile that works with `aws` would send its signed requests to Amazon, or to its endpoint for other services.

## Cause

The parser skipped nested settings.

## Fix

`s3.endpoint_url` of the named section overrides the profile's `endpoint_url`. A missing section is an error.

## Test

`AwsProfileTest`.
