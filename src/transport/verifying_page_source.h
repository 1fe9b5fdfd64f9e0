#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "base/time.h"
#include "memory/page_source.h"
#include "transport/page_digest.h"

namespace flockfork {

// A source that hashes each page that it reads, so that the sender need not hash it again.
class VerifyingPageSource : public PageSource {
 public:
  // Writes `pages`, which are sorted, to `destination`, and the digests of the written bytes to
  // `digests`. Returns how long the call has waited for pages to be loaded from storage.
  virtual absl::StatusOr<Duration> ReadPagesAndDigests(std::span<const PageIndex> pages,
                                                       std::span<std::byte> destination,
                                                       std::span<PageDigest> digests) = 0;
};

// The same for any `source`.
absl::StatusOr<Duration> ReadPagesAndDigests(PageSource& source, std::span<const PageIndex> pages,
                                             std::span<std::byte> destination,
                                             std::span<PageDigest> digests);

}  // namespace flockfork
