#include "genomics/reads/parallel_gzip_decoder.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "genomics/reads/segment_builder.h"
#include "genomics/reads/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressMember;
using testing::HasSubstr;

constexpr size_t kRangeBytes = size_t{768} << 10;

const std::string& GetText() {
  static const std::string text = test_input::GenerateFastq(50'000);
  return text;
}

// Ends a deflate block after random lengths, in each of the ways that zlib has.
std::string CompressWithFlushes(std::string_view text, int level, uint32_t seed) {
  std::mt19937 random(seed);
  z_stream stream{};
  FF_CHECK(deflateInit2(&stream, level, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY) == Z_OK);
  std::string bytes(2 * text.size(), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = bytes.size();
  while (stream.total_in < text.size()) {
    const size_t max_bytes = random() % 2 == 0 ? 50 : 200'000;
    stream.avail_in = std::min(1 + random() % max_bytes, text.size() - stream.total_in);
    const int flush_mode = std::array{Z_SYNC_FLUSH, Z_PARTIAL_FLUSH, Z_BLOCK}[random() % 3];
    FF_CHECK(deflate(&stream, flush_mode) == Z_OK);
  }
  FF_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  bytes.resize(stream.total_out);
  deflateEnd(&stream);
  return bytes;
}

// Compares each block, and payloads from random blocks, with `expected_text`. Returns the share of
// `bytes` that the second thread has inflated.
absl::StatusOr<double> CheckDecoding(std::string_view bytes, std::string_view expected_text) {
  ParallelGzipDecoder decoder(
      [bytes](uint64_t offset, std::span<char> buffer) {
        return bytes.copy(buffer.data(), buffer.size(), offset);
      },
      bytes.size(), kRangeBytes);
  std::mt19937 random(bytes.size());
  SegmentBuilder builder;
  for (size_t text_offset = 0, cut_offset = 0;;) {
    FF_ASSIGN_OR_RETURN(const TextBlock block, decoder.ReadBlock(/*may_speculate=*/true));
    const std::string_view text = block.text.bytes;
    if (text.empty()) {
      EXPECT_EQ(text_offset, expected_text.size());
      return static_cast<double>(decoder.GetAdoptedByteCount()) / bytes.size();
    }
    if (text != expected_text.substr(text_offset, text.size()))
      return absl::InternalError("wrong text");
    builder.AppendBlock(block);
    if (const size_t index = text.rfind("@read"); index != text.npos && random() % 6 == 0) {
      const std::vector segments = {builder.CutSegment(text_offset + index)};
      const auto texts = GetValue(DecodeTaskPayload(EncodeTaskPayload({&segments, 1}).JoinParts()));
      EXPECT_TRUE(texts[0] == expected_text.substr(cut_offset, segments[0].text_bytes));
      cut_offset = text_offset + index;
    }
    text_offset += text.size();
  }
}

TEST(ParallelGzipDecoderTest, InflatesEveryFormOnTwoThreads) {
  const std::string& text = GetText();
  for (const std::string& bytes :
       {CompressMember(text), test_input::CompressBgzf(text),
        test_input::CompressMembers(text, 2 * kInputBlockBytes), CompressWithFlushes(text, 1, 1),
        CompressWithFlushes(text, 2, 2), CompressWithFlushes(text, 4, 3)}) {
    EXPECT_GT(GetValue(CheckDecoding(bytes, text)), 0.15) << bytes.size();
  }
}

TEST(ParallelGzipDecoderTest, NeverTakesALiteralForAMarker) {
  std::string text = GetText();
  char value = '\xff';
  for (size_t offset = 0; offset + 1000 < text.size(); offset += 1'500'000) {
    text[text.find("@read", offset) + 5] = value--;
  }
  EXPECT_GT(GetValue(CheckDecoding(CompressMember(text), text)), 0);
}

TEST(ParallelGzipDecoderTest, IgnoresGzipDataInsideStoredBlocks) {
  for (const std::string& text : {CompressMember(GetText()), test_input::CompressBgzf(GetText())}) {
    EXPECT_EQ(GetValue(CheckDecoding(CompressWithFlushes(text, 0, 1), text)), 0);
  }
}

TEST(ParallelGzipDecoderTest, FindsErrorsInSpeculativeRanges) {
  const std::string& text = GetText();
  for (std::string bytes : {CompressMember(text), test_input::CompressMembers(text, 100'000)}) {
    EXPECT_OK(CheckDecoding(bytes + std::string(4 * kRangeBytes, '\0'), text).status());
    EXPECT_THAT(CheckDecoding(bytes.substr(0, kRangeBytes * 3 / 2), text).status().ToString(),
                HasSubstr("truncated"));
    bytes[bytes.size() - 8] ^= 1;
    EXPECT_THAT(CheckDecoding(bytes, text).status().ToString(), HasSubstr("checksum mismatch"));
  }
}

}  // namespace
}  // namespace flockfork
