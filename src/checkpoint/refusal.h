#pragma once

#include "base/status.h"

namespace flockfork {

// Returns the error for state that cannot be forked, which the guest receives as -ENOTSUP.
template <typename... Arguments>
absl::Status MakeRefusal(const absl::FormatSpec<Arguments...>& format,
                         const Arguments&... arguments) {
  return absl::UnimplementedError(absl::StrFormat(format, arguments...));
}

}  // namespace flockfork
