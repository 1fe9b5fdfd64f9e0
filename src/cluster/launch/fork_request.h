#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "base/page.h"
#include "protocol/guest_protocol.h"

namespace flockfork {

struct ForkRequest {
  guest_protocol::ForkArguments arguments;  // Validated, with the defaults filled in.
  std::vector<AddressRange> scratch_ranges;
  std::vector<AddressRange> prefetch_ranges;
  std::vector<std::string> clone_host_names;  // Empty allows every host.
};

// Each returns EINVAL for an invalid argument.
absl::Status CheckLimit(const char* name, uint64_t value, uint64_t minimum, uint64_t maximum);
absl::Status CompleteForkArguments(guest_protocol::ForkArguments& arguments);
absl::StatusOr<std::vector<std::string>> ParseCloneHosts(const std::string& clone_hosts);

}  // namespace flockfork
