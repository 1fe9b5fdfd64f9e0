#pragma once

#include <cstdint>

#include "map/input/shared_bytes.h"

namespace flockfork {

// About kInputBlockBytes of a lane's text.
struct TextBlock {
  SharedBytes text;                // Empty at the end of the lane.
  uint64_t stored_end_offset = 0;  // How much of the file has been decoded.
  bool may_be_truncated = false;   // At the end of the lane, as in TextSource.

  // The gzip data from which a worker gets the text. Empty if the lane is not gzip.
  std::vector<SharedBytes> gzip_parts;
  std::string gzip_checkpoint;
};

}  // namespace flockfork
