#include "genomics/compression/window_tracer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "genomics/compression/deflate_header.h"

namespace flockfork {
namespace {

constexpr std::string_view kMemberStartBytes = "\x1f\x8b\x08";
constexpr char16_t kFirstUnknownSymbol = 256;
constexpr uint64_t kMaxSearchBytes = uint64_t{512} << 10;
constexpr int kMaxCandidateCount = 4;
// Text that is inflated twice before the next attempt to assign markers.
constexpr size_t kTwoPassTextBytes = size_t{128} << 10;
// Bounds the time for a range of extremely compressible text.
constexpr uint64_t kMaxTracedTextBytes = uint64_t{1} << 30;

std::u16string CreateUnknownWindow(size_t size_bytes) {
  std::u16string symbols(size_bytes, 0);
  std::iota(symbols.begin(), symbols.end(), kFirstUnknownSymbol);
  return symbols;
}

// A known byte is equal in both results, like a literal. An unknown one differs in its highest bit.
std::array<std::string, 2> SplitSymbols(std::u16string_view symbols) {
  std::array<std::string, 2> texts;
  texts.fill(std::string(symbols.size(), '\0'));
  for (size_t offset = 0; offset < symbols.size(); ++offset) {
    const int index = symbols[offset] - kFirstUnknownSymbol;
    texts[0][offset] = static_cast<char>(index);
    texts[1][offset] = static_cast<char>(index < 0 ? index : index >> 8 | (~index & 0x80));
  }
  return texts;
}

std::u16string JoinSymbols(const std::array<std::string, 2>& texts) {
  std::u16string symbols(texts[0].size(), 0);
  std::ranges::transform(texts[0], texts[1], symbols.begin(), [](uint8_t low, uint8_t high) {
    return low == high ? low : kFirstUnknownSymbol + ((high & 0x7f) << 8 | low);
  });
  return symbols;
}

struct MarkedWindow {
  std::string text;
  ByteSet markers;
  std::array<char16_t, 256> symbols_by_byte{};
};

// Fails if the unknown bytes outnumber the values that are neither known bytes nor `literals`.
std::optional<MarkedWindow> AssignMarkers(std::u16string_view symbols, ByteSet literals) {
  for (const char16_t symbol : symbols) {
    if (symbol < kFirstUnknownSymbol) literals.set(symbol);
  }
  MarkedWindow window;
  std::iota(window.symbols_by_byte.begin(), window.symbols_by_byte.end(), 0);
  std::vector<int16_t> bytes_by_symbol(kFirstUnknownSymbol + kGzipWindowBytes, -1);
  std::iota(bytes_by_symbol.begin(), bytes_by_symbol.begin() + kFirstUnknownSymbol, 0);
  int16_t marker = 256;  // High values are the least likely to become literals.
  for (const char16_t symbol : symbols) {
    if (bytes_by_symbol[symbol] < 0) {
      while (marker > 0 && literals[marker - 1]) --marker;
      if (marker == 0) return std::nullopt;
      bytes_by_symbol[symbol] = --marker;
      window.markers.set(marker);
      window.symbols_by_byte[marker] = symbol;
    }
    window.text += static_cast<char>(bytes_by_symbol[symbol]);
  }
  return window;
}

class WindowTracer {
 public:
  WindowTracer(std::string_view bytes, const GzipPosition& start, uint64_t end_offset)
      : bytes_(bytes),
        end_offset_(end_offset),
        trace_{start.bit_offset, start,
               CreateUnknownWindow(start.is_inside_member ? kGzipWindowBytes : 0)} {}

  std::optional<TracedWindow> TraceWindow() && {
    while (!has_reached_end_) {
      const ByteSet block_literals = ListLiterals(trace_.end.bit_offset);
      const auto window = AssignMarkers(trace_.symbols, block_literals | earlier_literals_);
      if (!(window.has_value() ? InflateOnce(*window) : InflateTwice())) return std::nullopt;
    }
    return std::move(trace_);
  }

 private:
  using StopCondition = std::function<bool(uint64_t bit_offset, uint64_t text_bytes)>;

  // Returns a superset of the literals of the block at `bit_offset`.
  ByteSet ListLiterals(uint64_t bit_offset) {
    const std::optional<ByteSet> literals = ParseDynamicHeader(bytes_, bit_offset);
    if (!literals.has_value()) return IsEmptyBlock(bytes_, bit_offset) ? ByteSet() : ~ByteSet();
    earlier_literals_ |= *literals;
    return *literals;
  }

  // Continues the trace with `window`, up to its end or to a boundary at which `should_stop`.
  std::optional<GzipPosition> InflateBlocks(std::string window, const StopCondition& should_stop) {
    GzipPosition start = trace_.end;
    start.window = std::move(window);
    SharedBytes chunk{bytes_.substr(start.bit_offset / 8)};
    GzipDecoder decoder([&chunk] { return std::exchange(chunk, {}); }, start);
    for (const uint64_t start_bytes = text_bytes_; text_bytes_ < kMaxTracedTextBytes;) {
      const absl::StatusOr<std::string_view> piece = decoder.ReadPiece();
      if (!piece.ok() || decoder.HasEnded()) break;
      text_bytes_ += piece->size();
      if (!decoder.IsAtBoundary()) continue;
      has_reached_end_ = decoder.IsAtEntryPoint() && decoder.GetBitOffset() / 8 >= end_offset_;
      if (has_reached_end_ || should_stop(decoder.GetBitOffset(), text_bytes_ - start_bytes)) {
        return decoder.GetPosition();
      }
    }
    return std::nullopt;
  }

  bool InflateOnce(const MarkedWindow& window) {
    std::optional<GzipPosition> end =
        InflateBlocks(window.text, [&](uint64_t bit_offset, uint64_t) {
          return window.markers.any() && (ListLiterals(bit_offset) & window.markers).any();
        });
    if (!end.has_value()) return false;
    trace_.symbols.clear();
    for (const char byte : std::exchange(end->window, {})) {
      trace_.symbols += window.symbols_by_byte[static_cast<uint8_t>(byte)];
    }
    trace_.end = *std::move(end);
    return true;
  }

  bool InflateTwice() {
    std::array<std::string, 2> windows = SplitSymbols(trace_.symbols);
    std::optional<GzipPosition> end;
    for (std::string& window : windows) {
      end = InflateBlocks(
          window, [](uint64_t, uint64_t text_bytes) { return text_bytes >= kTwoPassTextBytes; });
      if (!end.has_value()) return false;
      window = std::exchange(end->window, {});
    }
    trace_.symbols = JoinSymbols(windows);
    trace_.end = *std::move(end);
    return true;
  }

  const std::string_view bytes_;
  const uint64_t end_offset_;
  TracedWindow trace_;
  ByteSet earlier_literals_;
  uint64_t text_bytes_ = 0;
  bool has_reached_end_ = false;
};

}  // namespace

std::optional<TracedWindow> TraceFromFirstEntryPoint(std::string_view bytes, uint64_t end_offset) {
  const uint64_t search_bits = 8 * std::min<uint64_t>({bytes.size(), end_offset, kMaxSearchBytes});
  int candidate_count = 0;
  for (uint64_t bit_offset = 0; bit_offset < search_bits; ++bit_offset) {
    const bool is_member =
        bit_offset % 8 == 0 && bytes.substr(bit_offset / 8).starts_with(kMemberStartBytes);
    if (!is_member && !ParseDynamicHeader(bytes, bit_offset).has_value()) continue;
    auto trace = WindowTracer(bytes, {bit_offset, !is_member}, end_offset).TraceWindow();
    if (trace.has_value() || ++candidate_count == kMaxCandidateCount) return trace;
  }
  return std::nullopt;
}

std::optional<TracedWindow> TraceFromLastMember(std::string_view bytes, uint64_t end_offset) {
  size_t offset = end_offset;
  for (int index = 0; index < kMaxCandidateCount && offset > 0; ++index) {
    offset = bytes.rfind(kMemberStartBytes, offset - 1);
    if (offset == std::string_view::npos) break;
    if (auto trace = WindowTracer(bytes, {8 * offset}, end_offset).TraceWindow()) return trace;
  }
  return std::nullopt;
}

std::optional<GzipPosition> ResolveTrace(const TracedWindow& trace,
                                         const std::optional<GzipPosition>& start) {
  const bool has_window = start.has_value() && start->bit_offset == trace.start_bit_offset;
  GzipPosition end = trace.end;
  for (const char16_t symbol : trace.symbols) {
    if (symbol < kFirstUnknownSymbol) {
      end.window += static_cast<char>(symbol);
      continue;
    }
    const size_t distance = kGzipWindowBytes - (symbol - kFirstUnknownSymbol);
    if (!has_window || distance > start->window.size()) return std::nullopt;
    end.window += start->window[start->window.size() - distance];
  }
  return end;
}

// Only the first kGzipWindowBytes of text can copy from the window.
void ClearUnusedWindowBytes(GzipPosition& position,
                            const std::function<ChunkReader()>& open_chunks) {
  if (position.window.empty() || !position.inflater_state.empty()) return;
  std::array<std::string, 2> texts = SplitSymbols(CreateUnknownWindow(position.window.size()));
  for (std::string& text : texts) {
    GzipDecoder decoder(open_chunks(),
                        {position.bit_offset, /*is_inside_member=*/true, std::exchange(text, {})});
    while (text.size() < kGzipWindowBytes && !decoder.HasEnded()) {
      const absl::StatusOr<std::string_view> piece = decoder.ReadPiece();
      if (!piece.ok()) return;
      text += piece->substr(0, kGzipWindowBytes - text.size());
    }
  }
  std::string window(position.window.size(), '\0');
  for (const char16_t symbol : JoinSymbols(texts)) {
    const int index = symbol - kFirstUnknownSymbol;
    if (index >= 0) window[index] = position.window[index];
  }
  position.window = std::move(window);
}

}  // namespace flockfork
