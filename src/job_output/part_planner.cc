#include "job_output/part_planner.h"

#include <algorithm>

namespace flockfork {
namespace {

// Each part costs a task, and an fsync or a request.
constexpr uint64_t kPreferredPartBytes = 8 << 20;
// A writer holds its part in memory.
constexpr uint64_t kMaxSizeFactor = 4;
// The size of the output is unknown, so parts double this often until the count is exhausted.
constexpr uint32_t kDoublingCount = 10;

}  // namespace

PartLimits PartLimits::FromDestination(const proto::Destination& destination) {
  return {std::max<uint64_t>(destination.part_alignment_bytes(), 1),
          std::max(destination.min_part_bytes(), kPreferredPartBytes), destination.max_part_bytes(),
          destination.max_part_count()};
}

uint64_t PartLimits::SelectPartBytes(uint32_t part_index, uint64_t available_bytes) const {
  const uint32_t shift =
      std::min(part_index / std::max(max_count / kDoublingCount, 1U), kDoublingCount);
  const auto count_units = [this](uint64_t size_bytes) {
    return std::min((size_bytes - 1) / alignment_bytes + 1, max_bytes / alignment_bytes);
  };
  const uint64_t unit_count = available_bytes / alignment_bytes;
  if (unit_count < count_units(min_bytes << shift)) return 0;
  return std::min(unit_count,
                  count_units(std::max(min_bytes << shift, min_bytes * kMaxSizeFactor))) *
         alignment_bytes;
}

void PartPlanner::AppendPiece(Piece piece) {
  if (piece.size_bytes == 0) return;
  available_bytes_ += piece.size_bytes;
  pieces_.push_back(std::move(piece));
}

std::optional<Part> PartPlanner::TakePart() {
  const uint64_t size_bytes = limits_.SelectPartBytes(next_index_, available_bytes_);
  if (size_bytes == 0) return std::nullopt;
  Part part{next_index_++, next_offset_};
  next_offset_ += size_bytes;
  available_bytes_ -= size_bytes;
  for (uint64_t missing_bytes = size_bytes; missing_bytes > 0;) {
    Piece& piece = pieces_.front();
    const uint64_t taken_bytes = std::min(piece.size_bytes, missing_bytes);
    part.pieces.emplace_back(piece).size_bytes = taken_bytes;
    piece.offset += taken_bytes;
    piece.size_bytes -= taken_bytes;
    missing_bytes -= taken_bytes;
    if (piece.size_bytes == 0) pieces_.pop_front();
  }
  return part;
}

}  // namespace flockfork
