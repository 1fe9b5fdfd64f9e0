#pragma once

#include <absl/status/status.h>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns InvalidArgument unless `descriptor` has the current format version, stays within
// process/limits.h, and is consistent: lists are sorted, and every index and range is in bounds.
absl::Status ValidateDescriptor(const proto::Descriptor& descriptor);

}  // namespace flockfork
