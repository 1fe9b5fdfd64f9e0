#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "proto/map_output.pb.h"

namespace flockfork {

// The sizes that a destination allows for all parts but the last.
struct PartLimits {
  static PartLimits FromDestination(const proto::Destination& destination);

  // Returns how many of `available_bytes` form part `part_index`, or 0 if they are too few.
  uint64_t SelectPartBytes(uint32_t part_index, uint64_t available_bytes) const;

  uint64_t alignment_bytes = 1;
  uint64_t min_bytes = 1;
  uint64_t max_bytes = UINT32_MAX;
  uint32_t max_count = UINT32_MAX;
};

// A range of the bytes of output `output_index`, or of `literal`, which precedes them.
struct Piece {
  size_t output_index = 0;
  std::shared_ptr<const proto::StoredBytes> literal;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

struct Part {
  uint32_t index = 0;
  uint64_t offset = 0;
  std::vector<Piece> pieces;
};

// Groups a sequence of pieces into parts, as their sizes become known.
class PartPlanner {
 public:
  explicit PartPlanner(const PartLimits& limits) : limits_(limits) {}

  void AppendPiece(Piece piece);
  std::optional<Part> TakePart();
  // The pieces that are in no part yet.
  const std::deque<Piece>& GetTail() const { return pieces_; }

 private:
  PartLimits limits_;
  std::deque<Piece> pieces_;
  uint64_t available_bytes_ = 0;
  uint32_t next_index_ = 0;
  uint64_t next_offset_ = 0;
};

}  // namespace flockfork
