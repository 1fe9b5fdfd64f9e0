# C-7: `-ETIMEDOUT` or `-EAGAIN` at the timeout of a queued fork

An error of wording. The header lists both errors for `ff_fork`, and both descriptions fitted a fork that waits for room
until its timeout. Programs of 0.4.0 rely on `-EAGAIN` there, so the header now says that, and keeps `-ETIMEDOUT` for
the other causes.
