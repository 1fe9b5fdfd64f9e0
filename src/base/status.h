// Error propagation for absl::Status, and checks of invariants.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#define FF_RETURN_IF_ERROR(expression)                                            \
  do {                                                                            \
    if (absl::Status ff_status = (expression); !ff_status.ok()) return ff_status; \
  } while (false)

#define FF_CONCATENATE_TOKENS(left, right) left##right
#define FF_CONCATENATE(left, right) FF_CONCATENATE_TOKENS(left, right)

#define FF_ASSIGN_OR_RETURN(target, expression)             \
  auto FF_CONCATENATE(ff_result_, __LINE__) = (expression); \
  if (!FF_CONCATENATE(ff_result_, __LINE__).ok())           \
    return FF_CONCATENATE(ff_result_, __LINE__).status();   \
  target = *std::move(FF_CONCATENATE(ff_result_, __LINE__))

// Aborts in every build type if `condition` is false. For broken invariants, never for input.
#define FF_CHECK(condition) \
  ((condition) ? void() : ::flockfork::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

namespace flockfork {

[[noreturn]] inline void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

// Returns the current errno as a status whose message starts with the formatted text.
template <typename... Arguments>
absl::Status MakeErrnoError(const absl::FormatSpec<Arguments...>& format,
                            const Arguments&... arguments) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number, absl::StrFormat(format, arguments...));
}

// Returns `status` with "`context`: " before its message. An OK status is returned unchanged.
inline absl::Status AddContext(const absl::Status& status, absl::string_view context) {
  if (status.ok()) return status;
  return {status.code(), absl::StrCat(context, ": ", status.message())};
}

}  // namespace flockfork
