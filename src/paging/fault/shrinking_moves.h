#pragma once

#include <vector>

#include "base/page.h"

namespace flockfork {

// An mremap(2) with MREMAP_FIXED whose new size is less than its old size.
struct ShrinkingMove {
  AddressRange source;
  AddressRange destination;
};

// The calls in which threads waited just before an event was read.
struct ShrinkingMoves {
  std::vector<ShrinkingMove> calls;
  bool is_complete = false;  // The kernel does not report the call of a running thread.
};

}  // namespace flockfork
