#include "protocol/map/message_trailer.h"

#include <climits>

namespace flockfork {
namespace {

// Without it, the zeros of truncated or damaged data would be a valid empty message.
constexpr uint64_t kSizeMask = 0x5452'4c52'0000'0000;

}  // namespace

std::string SerializeTrailer(const google::protobuf::MessageLite& message) {
  std::string bytes = message.SerializeAsString();
  const uint64_t size_field = bytes.size() ^ kSizeMask;
  bytes.append(reinterpret_cast<const char*>(&size_field), sizeof size_field);
  return bytes;
}

absl::Status TakeTrailer(std::string_view& bytes, google::protobuf::MessageLite& message) {
  uint64_t size_field = 0;
  const size_t end_offset = bytes.size() - std::min(bytes.size(), sizeof size_field);
  bytes.copy(reinterpret_cast<char*>(&size_field), sizeof size_field, end_offset);
  const uint64_t size = size_field ^ kSizeMask;
  if (size > std::min<size_t>(end_offset, INT_MAX) ||
      !message.ParseFromArray(bytes.data() + end_offset - size, static_cast<int>(size))) {
    return absl::DataLossError(absl::StrFormat("a task message of %d bytes has no valid %s",
                                               bytes.size(), message.GetTypeName()));
  }
  bytes = bytes.substr(0, end_offset - size);
  return absl::OkStatus();
}

}  // namespace flockfork
