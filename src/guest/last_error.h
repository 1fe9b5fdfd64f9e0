#pragma once

namespace flockfork::guest {

// Sets the calling thread's ff_get_last_error() text and returns `error`, a negative errno value.
[[gnu::format(printf, 2, 3)]] int SetLastError(int error, const char* format, ...);

// strerror(3) of a negative errno value. Thread-safe.
const char* DescribeError(int error);

}  // namespace flockfork::guest
