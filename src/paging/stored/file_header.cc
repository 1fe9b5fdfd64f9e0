#include "paging/stored/file_header.h"

#include <openssl/sha.h>

#include <cstring>

#include "base/page.h"
#include "base/status.h"

namespace flockfork {
namespace {

// A damaged message_bytes allocates at most this much more than the file has.
constexpr uint64_t kReadStepBytes = uint64_t{4} << 20;

struct Preamble {
  FileFormat format;
  uint32_t message_bytes = 0;
  uint32_t inverted_message_bytes = 0;
  PageDigest digest{};
};
static_assert(sizeof(Preamble) == 56);

PageDigest ComputeDigest(const std::string& bytes) {
  PageDigest digest;
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

}  // namespace

EncodedHeader EncodeFileHeader(FileFormat format, const google::protobuf::MessageLite& message) {
  const std::string serialized = message.SerializeAsString();
  const auto message_bytes = static_cast<uint32_t>(serialized.size());
  const Preamble preamble{format, message_bytes, ~message_bytes, ComputeDigest(serialized)};
  std::vector<std::byte> bytes(RoundUp(sizeof preamble + message_bytes, kPageSize));
  std::memcpy(bytes.data(), &preamble, sizeof preamble);
  std::ranges::copy(std::as_bytes(std::span(serialized)), bytes.begin() + sizeof preamble);
  const HeaderExtent extent{bytes.size(), preamble.digest};
  return {std::move(bytes), extent};
}

absl::StatusOr<HeaderExtent> ReadFileHeader(FileFormat format, const ReadAtFunction& read_at,
                                            google::protobuf::MessageLite& message) {
  Preamble preamble;
  FF_RETURN_IF_ERROR(ReadExactly(read_at, 0, std::as_writable_bytes(std::span(&preamble, 1))));
  if (preamble.format.magic != format.magic ||
      preamble.message_bytes != ~preamble.inverted_message_bytes) {
    return absl::DataLossError("the image file's header has a wrong magic number or size");
  }
  if (preamble.format.version != format.version) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the image file has format version %d, but this release reads version %d; upgrade it",
        preamble.format.version, format.version));
  }
  std::string serialized;
  while (serialized.size() < preamble.message_bytes) {
    const size_t offset = serialized.size();
    serialized.resize(std::min<uint64_t>(offset + kReadStepBytes, preamble.message_bytes));
    FF_RETURN_IF_ERROR(ReadExactly(read_at, sizeof preamble + offset,
                                   std::as_writable_bytes(std::span(serialized)).subspan(offset)));
  }
  if (ComputeDigest(serialized) != preamble.digest || !message.ParseFromString(serialized)) {
    return absl::DataLossError("the image file's header does not match its digest");
  }
  return HeaderExtent{RoundUp(sizeof preamble + serialized.size(), kPageSize), preamble.digest};
}

absl::Status ReadExactly(const ReadAtFunction& read_at, uint64_t offset,
                         std::span<std::byte> destination) {
  FF_ASSIGN_OR_RETURN(const size_t size_bytes, read_at(offset, destination));
  if (size_bytes == destination.size()) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("the image file ends before offset %d", offset + destination.size()));
}

}  // namespace flockfork
