// Ways to get through one gzip file faster than one inflating thread. See
// journal/map-task-input.md.
//
// Usage: parallel_inflate FILE bgzf THREAD_COUNT   Inflates runs of BGZF members side by side.
//        parallel_inflate FILE markers OFFSET      Counts the bytes of the window at OFFSET that
//                                                  later windows still depend on.

#include <zlib.h>

#include <cstring>
#include <ctime>
#include <fstream>
#include <set>
#include <sstream>
#include <utility>

#include "base/parallel.h"
#include "base/time.h"
#include "genomics/compression/gzip_codec.h"

namespace flockfork {
namespace {

constexpr size_t kWindowBytes = 32768;

void InflateBgzfRuns(std::string_view file, size_t thread_count) {
  constexpr size_t kRunBytes = size_t{1} << 20;
  constexpr size_t kSizeFieldOffset = 16;
  const TimePoint start_time = Clock::now();
  const std::clock_t start_cpu_time = std::clock();
  std::vector<std::string_view> runs;
  for (size_t run_bytes = 0; !file.empty(); file.remove_prefix(std::exchange(run_bytes, 0))) {
    while (run_bytes < std::min(kRunBytes, file.size())) {
      FF_CHECK(file.substr(run_bytes + kSizeFieldOffset - 4, 2) == "BC");
      uint16_t last_byte_offset = 0;
      std::memcpy(&last_byte_offset, &file[run_bytes + kSizeFieldOffset], sizeof(uint16_t));
      run_bytes += last_byte_offset + 1;
    }
    runs.push_back(file.substr(0, run_bytes));
  }
  RunInParallel(runs.size(), thread_count, [&runs](size_t index) {
    GzipDecoder decoder([&] { return SharedBytes{std::exchange(runs[index], {})}; });
    while (!decoder.HasEnded()) FF_CHECK(decoder.ReadPiece().ok());
  });
  absl::PrintF("%.3f s, %.3f CPU s\n",
               std::chrono::duration<double>(Clock::now() - start_time).count(),
               static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC);
}

// Inflates from the block boundary at which `source` has stopped, with a window whose byte at each
// index is `get_marker(index)`.
std::vector<Bytef> InflateWithWindow(const z_stream& source, Bytef (*get_marker)(size_t)) {
  std::vector<Bytef> window(kWindowBytes);
  for (size_t index = 0; index < kWindowBytes; ++index) window[index] = get_marker(index);
  std::vector<Bytef> text(size_t{16} << 20);
  z_stream stream{.next_in = source.next_in, .avail_in = source.avail_in};
  FF_CHECK(inflateInit2(&stream, -MAX_WBITS) == Z_OK);
  const int unused_bit_count = source.data_type & 7;
  inflatePrime(&stream, unused_bit_count, source.next_in[-1] >> (8 - unused_bit_count));
  inflateSetDictionary(&stream, window.data(), window.size());
  stream.next_out = text.data();
  stream.avail_out = text.size();
  FF_CHECK(inflate(&stream, Z_NO_FLUSH) == Z_OK);
  inflateEnd(&stream);
  return text;
}

// With at most 128 of them, the bytes above ASCII could stand for the unknown ones, and an
// unmodified inflater could continue in one pass.
void CountUnknownBytes(std::string& file, size_t stored_offset) {
  constexpr int kBlockBoundaryFlag = 128;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(file.data()),
                  .avail_in = static_cast<uInt>(file.size())};
  FF_CHECK(inflateInit2(&stream, MAX_WBITS + 16) == Z_OK);
  std::vector<Bytef> buffer(kInputBlockBytes);
  while (stream.total_in < stored_offset || (stream.data_type & kBlockBoundaryFlag) == 0) {
    stream.next_out = buffer.data();
    stream.avail_out = buffer.size();
    FF_CHECK(inflate(&stream, Z_BLOCK) == Z_OK);
  }
  const auto low_bits =
      InflateWithWindow(stream, [](size_t index) -> Bytef { return index | 128; });
  const auto high_bits =
      InflateWithWindow(stream, [](size_t index) -> Bytef { return index >> 7; });
  inflateEnd(&stream);
  for (size_t end_offset = 2 * kWindowBytes; end_offset <= low_bits.size(); end_offset *= 4) {
    std::set<std::pair<Bytef, Bytef>> markers;
    for (size_t offset = end_offset - kWindowBytes; offset < end_offset; ++offset) {
      if (low_bits[offset] >= 128) markers.emplace(low_bits[offset], high_bits[offset]);
    }
    absl::PrintF("%d KiB: %d  ", end_offset >> 10, markers.size());
  }
  absl::PrintF("\n");
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  FF_CHECK(argument_count == 4);
  std::string file = (std::ostringstream() << std::ifstream(arguments[1]).rdbuf()).str();
  if (std::string_view(arguments[2]) == "bgzf") {
    flockfork::InflateBgzfRuns(file, std::stoul(arguments[3]));
  } else {
    flockfork::CountUnknownBytes(file, std::stoul(arguments[3]));
  }
}
