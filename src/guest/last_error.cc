#include "guest/last_error.h"

#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "flockfork.h"
#include "protocol/guest_protocol.h"

namespace flockfork::guest {
namespace {

thread_local char last_error_text[guest_protocol::kMaxErrorTextBytes + 1];

}  // namespace

int SetLastError(int error, const char* format, ...) {  // NOLINT(cert-dcl50-cpp)
  va_list arguments;
  va_start(arguments, format);
  // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized): false report of clang-tidy 14.
  std::vsnprintf(last_error_text, sizeof last_error_text, format, arguments);
  va_end(arguments);
  return error;
}

const char* DescribeError(int error) {
  const char* description = strerrordesc_np(-error);
  return description != nullptr ? description : "Unknown error";
}

}  // namespace flockfork::guest

const char* ff_get_last_error() { return flockfork::guest::last_error_text; }
