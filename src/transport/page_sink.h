#pragma once

#include <cstddef>
#include <span>

#include "base/page.h"
#include "transport/page_digest.h"

namespace flockfork {

// Where a host keeps the pages that it receives for one generation. The transport calls it from
// several worker threads at once, never from its I/O thread. A call may block briefly, which slows
// the sender, and may call the Session, but must not wait for another page to arrive.
class PageSink {
 public:
  virtual ~PageSink() = default;

  // Takes authenticated, consecutive pages and the digests that the server computed for them.
  // Most pages arrive unrequested. A page can arrive more than once, with the same bytes.
  virtual void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                          std::span<const PageDigest> digests) = 0;

  // Copies a present page to `destination` for another host, or returns false if there is no copy.
  virtual bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) = 0;

  // Offers the digests of consecutive pages. Writes each page for which the host has bytes
  // with that digest, as WritePages would, and sets its element of `is_filled`, which starts as
  // all false. The transport fetches the others. Called only if SessionConfig::has_cached_pages.
  virtual void FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                             std::span<bool> is_filled) = 0;
};

}  // namespace flockfork
