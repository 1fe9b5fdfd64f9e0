#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <span>

#include "base/page.h"

namespace flockfork {

// Read access to the frozen image of one generation. Thread-safe.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // Fills `destination`, a whole number of pages, with the image from `first_page` on. The range
  // may span extents. After an error the contents of `destination` must not be used.
  virtual absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) = 0;
};

}  // namespace flockfork
