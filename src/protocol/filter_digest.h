#pragma once

#include <openssl/sha.h>

#include <cstdint>
#include <string>

namespace flockfork {

// Returns JobSummary.filter_digest for a serialized proto::FilterSet.
inline std::string ComputeFilterDigest(const std::string& filter_set) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(filter_set.data()), filter_set.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

}  // namespace flockfork
