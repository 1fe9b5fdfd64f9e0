#include "genomics/compression/deflate_header.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

namespace flockfork {
namespace {

// 74 bits, 316 code lengths of up to 14 bits, and the bytes that BitReader loads beyond them.
constexpr size_t kMaxHeaderBytes = 576;
constexpr uint32_t kMaxCodeBits = 15;
constexpr uint32_t kMaxPrecodeBits = 7;
constexpr size_t kEndOfBlockSymbol = 256;
constexpr size_t kMaxLiteralLengthCount = 286;
constexpr size_t kMaxDistanceCount = 30;
constexpr std::array<uint8_t, 19> kPrecodeOrder = {16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                   11, 4,  12, 3, 13, 2, 14, 1, 15};

class BitReader {
 public:
  BitReader(const char* bytes, uint64_t bit_offset) : bytes_(bytes), bit_offset_(bit_offset) {}

  uint32_t ReadBits(uint32_t bit_count) {
    uint32_t bits = 0;
    std::memcpy(&bits, bytes_ + bit_offset_ / 8, sizeof(bits));
    bits >>= bit_offset_ % 8;
    bit_offset_ += bit_count;
    return bits & ((1U << bit_count) - 1);
  }

 private:
  const char* bytes_;
  uint64_t bit_offset_;
};

bool IsCompleteCode(std::span<const uint8_t> code_lengths) {
  uint32_t kraft_sum = 0;
  for (const uint8_t length : code_lengths) {
    if (length > 0) kraft_sum += 1U << (kMaxCodeBits - length);
  }
  return kraft_sum == 1U << kMaxCodeBits;
}

// The code of `precode_lengths` must be complete.
uint8_t ReadPrecodeSymbol(BitReader& reader, std::span<const uint8_t> precode_lengths) {
  uint32_t rank = 0;  // Among the codes and code prefixes of the current length.
  for (uint32_t length = 1; length <= kMaxPrecodeBits; ++length) {
    rank = 2 * rank + reader.ReadBits(1);
    for (size_t symbol = 0; symbol < precode_lengths.size(); ++symbol) {
      if (precode_lengths[symbol] == length && rank-- == 0) return symbol;
    }
  }
  return 0;
}

bool ReadCodeLengths(BitReader& reader, std::span<const uint8_t> precode_lengths,
                     std::span<uint8_t> code_lengths) {
  for (size_t index = 0; index < code_lengths.size();) {
    const uint8_t symbol = ReadPrecodeSymbol(reader, precode_lengths);
    if (symbol <= kMaxCodeBits) {
      code_lengths[index++] = symbol;
      continue;
    }
    const bool repeats_previous = symbol == 16;
    const size_t count =
        symbol == 18 ? 11 + reader.ReadBits(7) : 3 + reader.ReadBits(repeats_previous ? 2 : 3);
    if ((repeats_previous && index == 0) || count > code_lengths.size() - index) return false;
    std::fill_n(&code_lengths[index], count, repeats_previous ? code_lengths[index - 1] : 0);
    index += count;
  }
  return true;
}

}  // namespace

std::optional<ByteSet> ParseDynamicHeader(std::string_view bytes, uint64_t bit_offset) {
  constexpr uint32_t kNonFinalDynamicBits = 0b100;
  if (bit_offset / 8 + kMaxHeaderBytes > bytes.size()) return std::nullopt;
  BitReader reader(bytes.data(), bit_offset);
  if (reader.ReadBits(3) != kNonFinalDynamicBits) return std::nullopt;
  const size_t literal_length_count = 257 + reader.ReadBits(5);
  const size_t distance_count = 1 + reader.ReadBits(5);
  if (literal_length_count > kMaxLiteralLengthCount || distance_count > kMaxDistanceCount) {
    return std::nullopt;
  }
  std::array<uint8_t, kPrecodeOrder.size()> precode_lengths{};
  for (const uint8_t symbol : std::span(kPrecodeOrder).first(4 + reader.ReadBits(4))) {
    precode_lengths[symbol] = reader.ReadBits(3);
  }
  if (!IsCompleteCode(precode_lengths)) return std::nullopt;

  std::array<uint8_t, kMaxLiteralLengthCount + kMaxDistanceCount> storage{};
  const auto code_lengths = std::span(storage).first(literal_length_count + distance_count);
  if (!ReadCodeLengths(reader, precode_lengths, code_lengths) ||
      code_lengths[kEndOfBlockSymbol] == 0 ||
      !IsCompleteCode(code_lengths.first(literal_length_count))) {
    return std::nullopt;
  }
  ByteSet literals;
  for (size_t value = 0; value < literals.size(); ++value)
    literals[value] = code_lengths[value] > 0;
  return literals;
}

bool IsEmptyBlock(std::string_view bytes, uint64_t bit_offset) {
  constexpr uint32_t kNonFinalFixedBits = 0b010;
  if (bit_offset / 8 + kMaxHeaderBytes > bytes.size()) return false;
  BitReader reader(bytes.data(), bit_offset);
  const uint32_t type_bits = reader.ReadBits(3);
  if (type_bits == kNonFinalFixedBits) return reader.ReadBits(7) == 0;
  return type_bits == 0 && BitReader(bytes.data(), (bit_offset + 10) / 8 * 8).ReadBits(16) == 0;
}

}  // namespace flockfork
