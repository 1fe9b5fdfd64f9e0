#pragma once

#include <cstdint>
#include <optional>

#include "genomics/compression/shared_bytes.h"

namespace flockfork {

// The last block of a BGZF file that lacks the end marker.
struct UnmarkedBgzfEnd {
  size_t block_bytes = 0;  // Uncompressed.
  bool is_inside_line = false;
};

// About kInputBlockBytes of a lane's text.
struct TextBlock {
  SharedBytes text;                                  // Empty at the end of the lane.
  uint64_t stored_end_offset = 0;                    // How much of the file has been decoded.
  std::optional<UnmarkedBgzfEnd> unmarked_bgzf_end;  // Valid at the end of the lane.

  bool is_compressed = true;  // Valid at the end of the lane.

  // The gzip data from which a worker gets the text. Empty if the lane is not gzip.
  std::vector<SharedBytes> gzip_parts;
  std::string gzip_checkpoint;
};

}  // namespace flockfork
