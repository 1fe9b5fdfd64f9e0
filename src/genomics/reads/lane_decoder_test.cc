#include "genomics/reads/lane_decoder.h"

#include <gmock/gmock.h>

#include "genomics/reads/testing/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressBgzf;
using test_input::CompressMember;
using test_input::CompressWithFilter;
using test_input::GenerateFastq;
using testing::HasSubstr;

absl::StatusOr<std::string> DecodeFile(const std::string& bytes) {
  test_input::StringLane lane(bytes);
  LaneDecoder decoder(lane);
  std::string text;
  while (true) {
    FF_ASSIGN_OR_RETURN(const std::string_view piece, decoder.ReadText());
    if (piece.empty()) return text;
    text += piece;
  }
}

class ArchiveFilterTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Filters, ArchiveFilterTest, testing::Values("zstd", "bzip2", "xz"));

TEST_P(ArchiveFilterTest, DecodesConcatenatedAndEmptyStreams) {
  const std::string text = GenerateFastq(2000);
  const std::string bytes = CompressWithFilter(GetParam(), text);
  const std::string empty_bytes = CompressWithFilter(GetParam(), "");
  EXPECT_EQ(DecodeFile(empty_bytes).value(), "");
  EXPECT_TRUE(DecodeFile(empty_bytes + bytes + empty_bytes + bytes).value() == text + text);
}

TEST_P(ArchiveFilterTest, RejectsTruncation) {
  for (const size_t record_count : {10, 1000}) {
    const std::string bytes = CompressWithFilter(GetParam(), GenerateFastq(record_count));
    for (size_t missing_bytes = 1; missing_bytes + 16 < bytes.size(); missing_bytes *= 2) {
      EXPECT_THAT(DecodeFile(bytes.substr(0, bytes.size() - missing_bytes)).status().ToString(),
                  HasSubstr("truncated"))
          << "missing_bytes=" << missing_bytes;
    }
  }
}

TEST_P(ArchiveFilterTest, RejectsDamagedSecondStream) {
  const std::string bytes = CompressWithFilter(GetParam(), GenerateFastq(10));
  for (const std::string& suffix : {absl::StrCat("?", bytes.substr(1)), bytes.substr(0, 3)}) {
    EXPECT_THAT(DecodeFile(bytes + suffix).status().ToString(), HasSubstr("corrupt"));
  }
}

TEST(LaneDecoderTest, DecodesHeadersAndTrailersThatCrossChunks) {
  const std::string text = GenerateFastq(20);
  std::array<Bytef, 9> name = {"reads.fq"};
  const gz_header header{
      .extra = name.data(), .extra_len = 5, .name = name.data(), .comment = name.data(), .hcrc = 1};
  const std::string bytes = test_input::CompressMembers(text, 300, header) + CompressBgzf(text);
  for (size_t chunk_bytes = 2; chunk_bytes < 64; ++chunk_bytes) {
    std::string_view unread_bytes = bytes;
    GzipDecoder decoder([&] {
      const std::string_view chunk = unread_bytes.substr(0, chunk_bytes);
      unread_bytes.remove_prefix(chunk.size());
      return SharedBytes{chunk};
    });
    std::string actual_text;
    while (!decoder.HasEnded()) actual_text += decoder.ReadPiece().value();
    EXPECT_EQ(actual_text, text + text) << chunk_bytes;
  }
}

TEST(LaneDecoderTest, RejectsEveryTruncationOfAMember) {
  const std::string bytes = CompressMember(GenerateFastq(10));
  for (size_t size = 2; size < bytes.size(); ++size) {
    EXPECT_THAT(DecodeFile(bytes.substr(0, size)).status().ToString(), HasSubstr("truncated"))
        << "size=" << size;
  }
}

TEST(LaneDecoderTest, AcceptsBgzfWithoutEndMarker) {
  EXPECT_EQ(DecodeFile(CompressBgzf("text", /*has_end_marker=*/false)).value(), "text");
}

TEST(LaneDecoderTest, AcceptsZeroBytesOnlyAfterTheLastMember) {
  const std::string member = CompressMember("text");
  for (const size_t zero_count : {1, 9, 600'000}) {
    const std::string bytes = member + std::string(zero_count, '\0');
    EXPECT_EQ(DecodeFile(bytes).value(), "text");
    EXPECT_THAT(DecodeFile(bytes + member).status().ToString(),
                HasSubstr(absl::StrCat("no gzip header at byte ", member.size())));
  }
}

TEST(LaneDecoderTest, RejectsWrongChecksumAndTrailingGarbage) {
  std::string bytes = CompressMember("text");
  EXPECT_THAT(DecodeFile(bytes + "trailing garbage").status().ToString(),
              HasSubstr("no gzip header at byte"));
  bytes[bytes.size() - 8] ^= 1;
  EXPECT_THAT(DecodeFile(bytes).status().ToString(), HasSubstr("checksum mismatch"));
}

TEST(LaneDecoderTest, NamesConversionOfZstdWithLongWindow) {
  // A frame with a window of 256 MiB and one uncompressed byte.
  const std::string bytes("\x28\xb5\x2f\xfd\x00\x90\x09\x00\x00\n", 10);
  EXPECT_THAT(DecodeFile(bytes).status().ToString(), HasSubstr("zstd -dc --long=31"));
}

}  // namespace
}  // namespace flockfork
