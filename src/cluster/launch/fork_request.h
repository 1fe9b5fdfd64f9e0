#pragma once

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

}  // namespace flockfork
