// Reads SAM from standard input, and prints three lines about its records: the CRC and the byte
// count that cksum prints, a hash and a record count that do not depend on the records' order, and
// a hash that does. Both hashes survive a conversion to BAM.

#include <isa-l/crc.h>

#include <cstdio>
#include <cstring>
#include <iostream>
#include <string_view>
#include <vector>

namespace {

constexpr size_t kBufferBytes = 256 << 10;  // Also the limit for a line.

// A conversion to BAM and back removes the trailing zeros of minimap2's only float tag.
uint64_t HashRecord(std::string_view line) {
  const std::hash<std::string_view> hash;
  const size_t tag_offset = line.rfind("\tde:f:");
  if (tag_offset == std::string_view::npos) return hash(line);
  const size_t end_offset = line.find_first_of("\t\n", tag_offset + 1);
  const uint64_t prefix_hash =
      hash(line.substr(0, line.find_last_not_of("0.", end_offset - 1) + 1));
  return prefix_hash * (hash(line.substr(end_offset)) | 1);
}

uint32_t UpdateCrc(uint32_t crc, std::string_view bytes) {
  return crc32_ieee(crc, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace

int main() {
  uint32_t crc = UINT32_MAX;
  uint64_t byte_count = 0;
  uint64_t hash_sum = 0;
  uint64_t ordered_hash = 0;
  uint64_t record_count = 0;
  std::vector<char> buffer(kBufferBytes);
  std::string_view text;
  while (const size_t size =
             std::fread(buffer.data() + text.size(), 1, buffer.size() - text.size(), stdin)) {
    text = {buffer.data(), text.size() + size};
    while (const size_t line_bytes = text.find('\n') + 1) {
      const std::string_view line = text.substr(0, line_bytes);
      text.remove_prefix(line_bytes);
      if (line.starts_with('@')) continue;
      crc = UpdateCrc(crc, line);
      byte_count += line_bytes;
      hash_sum += HashRecord(line);
      ordered_hash += hash_sum;
      ++record_count;
    }
    std::memmove(buffer.data(), text.data(), text.size());
  }
  if (!text.empty()) {
    std::cerr << "digest_records: no newline after " << text.size() << " bytes\n";
    return 1;
  }
  for (uint64_t length = byte_count; length > 0; length >>= 8) {
    const auto length_byte = static_cast<char>(length);
    crc = UpdateCrc(crc, {&length_byte, 1});
  }
  std::cout << crc << ' ' << byte_count << '\n'
            << hash_sum << ' ' << record_count << '\n'
            << ordered_hash << '\n';
}
