// Statuses that reach a guest as an errno value of flockfork.h.
#pragma once

#include <absl/status/status.h>

namespace flockfork {

absl::Status MakeGuestError(int error_number, absl::string_view message);

// Returns the positive errno value of `status`: that of MakeGuestError, or one derived from the
// status code.
int GetGuestErrorNumber(const absl::Status& status);

}  // namespace flockfork
