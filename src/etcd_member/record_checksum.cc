#include "etcd_member/record_checksum.h"

#include <google/protobuf/io/coded_stream.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <array>

namespace flockfork {
namespace {

// The tag of field 1, and the lowest 28 bits of its varint.
constexpr std::string_view kMarker = "\x08\xff\xff\xff\xff";
constexpr size_t kChecksumBytes = 5;

std::string MakePrefix(std::string_view key, std::string_view record) {
  uint32_t checksum = 0;
  for (const std::string_view part : {key, record}) {
    checksum =
        crc32_gzip_refl(checksum, reinterpret_cast<const unsigned char*>(part.data()), part.size());
  }
  std::array<uint8_t, kChecksumBytes> varint{};
  // Bit 32 makes the length constant.
  google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(checksum | uint64_t{1} << 32,
                                                                varint.data());
  return std::string(kMarker).append(varint.begin(), varint.end());
}

}  // namespace

std::string PrependChecksum(std::string_view key, std::string_view record) {
  return MakePrefix(key, record).append(record);
}

bool HasChecksum(std::string_view value) { return value.starts_with(kMarker); }

bool HasWrongChecksum(std::string_view key, std::string_view value) {
  const size_t record_offset = std::min(value.size(), kMarker.size() + kChecksumBytes);
  return HasChecksum(value) && !value.starts_with(MakePrefix(key, value.substr(record_offset)));
}

}  // namespace flockfork
