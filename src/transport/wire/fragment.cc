#include "transport/wire/fragment.h"

#include "transport/wire/frame.h"

namespace flockfork {

std::optional<FragmentHeader> FragmentHeader::Parse(std::span<const std::byte> payload) {
  if (payload.size() < kSize) return std::nullopt;
  const FragmentHeader header{
      .index = static_cast<uint32_t>(payload[0]),
      .count = static_cast<uint32_t>(payload[1]),
      .frame_bytes = static_cast<uint32_t>(ReadLittleEndian(payload.subspan(2, 3))),
      .unacknowledged_count = static_cast<uint32_t>(ReadLittleEndian(payload.subspan(5, 2)))};
  if (header.index >= header.count || header.frame_bytes > kMaxFrameBytes ||
      header.GetOffset() >= header.frame_bytes || header.GetLength() != payload.size() - kSize) {
    return std::nullopt;
  }
  return header;
}

void FragmentHeader::Write(std::span<std::byte> payload) const {
  payload[0] = static_cast<std::byte>(index);
  payload[1] = static_cast<std::byte>(count);
  WriteLittleEndian(payload.subspan(2, 3), frame_bytes);
  WriteLittleEndian(payload.subspan(5, 2), std::min(unacknowledged_count, kUnknownCount));
}

}  // namespace flockfork
