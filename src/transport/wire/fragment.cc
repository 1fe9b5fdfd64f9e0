#include "transport/wire/fragment.h"

#include "transport/wire/block.h"

namespace flockfork {

std::optional<FragmentHeader> FragmentHeader::Parse(std::span<const std::byte> payload) {
  if (payload.size() < kSize) return std::nullopt;
  const FragmentHeader header{
      .index = static_cast<uint32_t>(payload[0]),
      .count = static_cast<uint32_t>(payload[1]),
      .block_bytes = static_cast<uint32_t>(LoadInteger(payload.subspan(2, 3))),
      .unacknowledged_count = static_cast<uint32_t>(LoadInteger(payload.subspan(5, 2)))};
  if (header.index >= header.count || header.block_bytes > kMaxBlockBytes ||
      header.GetOffset() >= header.block_bytes || header.GetLength() != payload.size() - kSize) {
    return std::nullopt;
  }
  return header;
}

void FragmentHeader::Write(std::span<std::byte> payload) const {
  payload[0] = static_cast<std::byte>(index);
  payload[1] = static_cast<std::byte>(count);
  StoreInteger(payload.subspan(2, 3), block_bytes);
  StoreInteger(payload.subspan(5, 2), std::min(unacknowledged_count, kUnknownCount));
}

}  // namespace flockfork
