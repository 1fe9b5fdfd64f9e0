#pragma once

#include <absl/strings/str_format.h>

#include <charconv>
#include <string>

#include "base/random.h"

namespace flockfork {

// `call_unix_us` is a time on the parent's host, between the call of ff_fork and the capture.
inline std::string GenerateForkId(int64_t call_unix_us) {
  return absl::StrFormat("%013x-%08x", call_unix_us, GenerateRandom<uint32_t>());
}

inline int64_t ParseCallUnixMicroseconds(const std::string& fork_id) {
  int64_t call_unix_us = 0;
  std::from_chars(fork_id.data(), fork_id.data() + fork_id.size(), call_unix_us, /*base=*/16);
  return call_unix_us;
}

}  // namespace flockfork
