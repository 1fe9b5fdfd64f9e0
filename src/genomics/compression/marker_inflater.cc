#include "genomics/compression/marker_inflater.h"

#include <absl/container/flat_hash_map.h>
#include <immintrin.h>
#include <isa-l/igzip_lib.h>

#include <numeric>

namespace flockfork {
namespace {

constexpr size_t kWindowBytes = ISAL_DEF_HIST_SIZE;
constexpr uint64_t kMaxSearchBits = uint64_t{8} << 19;
// Text that is inflated twice, before the unknown bytes are few enough.
constexpr size_t kMaxTracedTextBytes = size_t{6} << 20;

class BlockInflater {
 public:
  BlockInflater(std::string_view bytes, std::span<char> text) : bytes_(bytes), text_(text) {}

  // Inflates the non-final block at `start`, advances `window`, and returns the block's end.
  std::optional<DeflateBoundary> InflateBlock(const DeflateBoundary& start, std::string& window) {
    const size_t byte_offset = start.bit_offset / 8;
    if (byte_offset >= bytes_.size()) return std::nullopt;
    const uint8_t first_bits = static_cast<uint8_t>(bytes_[byte_offset]) >> start.bit_offset % 8;
    if ((first_bits & kFinalBlockBit) != 0) return std::nullopt;

    isal_inflate_init(state_.get());
    isal_inflate_set_dict(state_.get(), reinterpret_cast<uint8_t*>(window.data()), window.size());
    state_->read_in = first_bits | kFinalBlockBit;  // ISA-L stops only after a final block.
    state_->read_in_length = static_cast<int32_t>(8 - start.bit_offset % 8);
    state_->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(&bytes_[byte_offset])) + 1;
    state_->avail_in = bytes_.size() - byte_offset - 1;
    state_->next_out = reinterpret_cast<uint8_t*>(text_.data()) + start.text_offset;
    state_->avail_out = text_.size() - start.text_offset;
    if (isal_inflate(state_.get()) != ISAL_DECOMP_OK || state_->block_state != ISAL_BLOCK_FINISH) {
      return std::nullopt;
    }
    const DeflateBoundary end{8 * (bytes_.size() - state_->avail_in) - state_->read_in_length,
                              text_.size() - state_->avail_out};
    const size_t new_bytes = std::min(end.text_offset - start.text_offset, kWindowBytes);
    window.erase(0, new_bytes).append(text_.data() + end.text_offset - new_bytes, new_bytes);
    return end;
  }

  // Returns a superset of the literals of the block at `start`, if that is valid.
  ByteSet FindLiterals(const DeflateBoundary& start) {
    if (const auto literals = ParseDynamicHeader(bytes_, start.bit_offset)) return *literals;
    std::string constant_window(kWindowBytes, '\n');
    const size_t end_offset = InflateBlock(start, constant_window).value_or(start).text_offset;
    ByteSet literals;
    for (size_t offset = start.text_offset; offset < end_offset; ++offset) {
      literals.set(static_cast<uint8_t>(text_[offset]));
    }
    return literals;
  }

 private:
  static constexpr uint8_t kFinalBlockBit = 1;

  std::string_view bytes_;
  std::span<char> text_;
  std::unique_ptr<inflate_state> state_ = std::make_unique<inflate_state>();
};

// Two windows whose bytes together hold, for each unknown byte, its index in the initial window.
class TracedWindow {
 public:
  TracedWindow() {
    for (size_t index = 0; index < kWindowBytes; ++index) {
      low_bits_[index] = static_cast<char>(index | kUnknownBit);
      high_bits_[index] = static_cast<char>(index / kUnknownBit);
    }
  }

  std::optional<DeflateBoundary> InflateBlock(BlockInflater& inflater,
                                              const DeflateBoundary& start) {
    if (!inflater.InflateBlock(start, low_bits_).has_value()) return std::nullopt;
    return inflater.InflateBlock(start, high_bits_);
  }

  // Fails if the unknown bytes outnumber the values that are not `literals`.
  std::optional<MarkedText> AssignMarkers(const ByteSet& literals) const {
    MarkedText result{.window = low_bits_};
    absl::flat_hash_map<std::pair<char, char>, char> markers_by_index;
    size_t marker = literals.size();  // High values are the least likely to become literals.
    for (size_t index = 0; index < kWindowBytes; ++index) {
      if ((low_bits_[index] & kUnknownBit) == 0) continue;
      const auto [entry, is_new] =
          markers_by_index.try_emplace({low_bits_[index], high_bits_[index]});
      if (is_new) {
        while (marker > 0 && literals[marker - 1]) --marker;
        if (marker == 0) return std::nullopt;
        result.markers.set(--marker);
        entry->second = static_cast<char>(marker);
      }
      result.window[index] = entry->second;
    }
    return result;
  }

 private:
  static constexpr int kUnknownBit = 0x80;

  std::string low_bits_ = std::string(kWindowBytes, '\0');
  std::string high_bits_ = std::string(kWindowBytes, '\0');
};

// Returns the first boundary after `start` at which markers suffice, without text.
std::optional<MarkedText> TraceUnknownBytes(BlockInflater& inflater, DeflateBoundary start,
                                            ByteSet& literals) {
  TracedWindow window;
  while (start.text_offset < kMaxTracedTextBytes) {
    const ByteSet block_literals = inflater.FindLiterals(start);
    const std::optional<DeflateBoundary> end = window.InflateBlock(inflater, start);
    if (!end.has_value()) break;
    literals |= block_literals;
    start = *end;
    if (std::optional<MarkedText> result = window.AssignMarkers(literals)) {
      result->boundaries.push_back({.bit_offset = start.bit_offset});
      return result;
    }
  }
  return std::nullopt;
}

// Returns the end of `text` that is shorter than a vector, and has not been translated.
__attribute__((target("avx512bw,avx512vbmi"))) std::span<char> TranslateVectors(
    const TranslationTable& table, std::span<char> text) {
  const __m512i table0 = _mm512_loadu_si512(table.data());
  const __m512i table1 = _mm512_loadu_si512(&table[64]);
  const __m512i table2 = _mm512_loadu_si512(&table[128]);
  const __m512i table3 = _mm512_loadu_si512(&table[192]);
  for (; text.size() >= sizeof(__m512i); text = text.subspan(sizeof(__m512i))) {
    const __m512i bytes = _mm512_loadu_si512(text.data());
    _mm512_storeu_si512(text.data(),
                        _mm512_mask_blend_epi8(_mm512_movepi8_mask(bytes),
                                               _mm512_permutex2var_epi8(table0, bytes, table1),
                                               _mm512_permutex2var_epi8(table2, bytes, table3)));
  }
  return text;
}

}  // namespace

std::optional<MarkedText> InflateWithMarkers(std::string_view bytes, std::span<char> text,
                                             ByteSet& literals) {
  DeflateBoundary start;
  while (!ParseDynamicHeader(bytes, start.bit_offset).has_value()) {
    if (++start.bit_offset == kMaxSearchBits) return std::nullopt;
  }
  BlockInflater inflater(bytes, text);
  std::optional<MarkedText> result = TraceUnknownBytes(inflater, start, literals);
  if (!result.has_value()) return std::nullopt;

  std::string window = result->window;
  for (std::optional boundary = result->boundaries.front(); boundary.has_value();
       boundary = inflater.InflateBlock(*boundary, window)) {
    if (boundary->text_offset - result->boundaries.back().text_offset >= kInputBlockBytes / 2) {
      result->boundaries.push_back(*boundary);
    }
    literals |= inflater.FindLiterals(*boundary);
    if ((literals & result->markers).any()) break;
  }
  return result;
}

std::optional<TranslationTable> ResolveMarkers(const MarkedText& marked_text,
                                               std::string_view true_window) {
  if (true_window.size() != kWindowBytes) return std::nullopt;
  TranslationTable table;
  std::iota(table.begin(), table.end(), 0);
  std::string window = marked_text.window;
  for (size_t index = 0; index < kWindowBytes; ++index) {
    const auto value = static_cast<uint8_t>(window[index]);
    if (marked_text.markers[value]) table[value] = true_window[index];
  }
  TranslateText(table, window);
  return window == true_window ? std::optional(table) : std::nullopt;
}

void TranslateText(const TranslationTable& table, std::span<char> text) {
  if (__builtin_cpu_supports("avx512vbmi")) text = TranslateVectors(table, text);
  for (char& byte : text) byte = table[static_cast<uint8_t>(byte)];
}

}  // namespace flockfork
