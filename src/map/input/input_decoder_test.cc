#include "map/input/input_decoder.h"

#include <gmock/gmock.h>

#include "map/input/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressBgzf;
using test_input::CompressMember;
using test_input::CreateStringReader;
using test_input::GenerateFastq;
using testing::HasSubstr;

absl::StatusOr<std::string> DecodeFile(const std::string& bytes,
                                       const DecoderCheckpoint& start = {},
                                       size_t raw_block_bytes = kRawBlockBytes) {
  InputDecoder decoder(CreateStringReader(bytes), start, raw_block_bytes);
  std::string text;
  while (true) {
    FF_ASSIGN_OR_RETURN(const InputDecoder::Block block, decoder.ReadBlock());
    if (block.text.empty()) return text;
    text += block.text;
  }
}

TEST(InputDecoderTest, ResumesFromEveryCheckpointWithoutEarlierBytes) {
  const std::string text = GenerateFastq(12'000);
  for (const std::string& bytes : {text, CompressMember(text), CompressBgzf(text)}) {
    InputDecoder decoder(CreateStringReader(bytes), {});
    size_t checkpoint_count = 0;
    for (auto block = decoder.ReadBlock().value(); !block.text.empty();
         block = decoder.ReadBlock().value(), ++checkpoint_count) {
      std::string masked_bytes = bytes;
      std::fill_n(masked_bytes.begin(), block.start->raw_offset, '\0');
      EXPECT_TRUE(DecodeFile(masked_bytes, *block.start).value() ==
                  text.substr(block.start->decoded_offset));
    }
    EXPECT_GT(checkpoint_count, 2);
  }
}

TEST(InputDecoderTest, DecodesHeadersAndTrailersThatCrossRawBlocks) {
  const std::string text = GenerateFastq(20);
  std::array<Bytef, 9> name = {"reads.fq"};
  const gz_header header{
      .extra = name.data(), .extra_len = 5, .name = name.data(), .comment = name.data(), .hcrc = 1};
  const std::string bytes = test_input::CompressMembers(text, 300, header) + CompressBgzf(text);
  for (size_t raw_block_bytes = 2; raw_block_bytes < 64; ++raw_block_bytes) {
    const absl::StatusOr<std::string> decoded_text = DecodeFile(bytes, {}, raw_block_bytes);
    ASSERT_TRUE(decoded_text.ok()) << raw_block_bytes << ": " << decoded_text.status();
    EXPECT_EQ(*decoded_text, text + text);
  }
}

TEST(InputDecoderTest, RejectsEveryTruncationOfAMember) {
  const std::string bytes = CompressMember(GenerateFastq(10));
  for (size_t size = 2; size < bytes.size(); ++size) {
    EXPECT_THAT(DecodeFile(bytes.substr(0, size)).status().ToString(), HasSubstr("truncated"))
        << "size=" << size;
  }
}

TEST(InputDecoderTest, AcceptsBgzfWithoutEndMarker) {
  EXPECT_EQ(DecodeFile(CompressBgzf("text", /*has_end_marker=*/false)).value(), "text");
}

TEST(InputDecoderTest, AcceptsZeroBytesOnlyAfterTheLastMember) {
  const std::string member = CompressMember("text");
  for (const size_t zero_count : {1, 9, 200}) {
    const std::string bytes = member + std::string(zero_count, '\0');
    EXPECT_EQ(DecodeFile(bytes, {}, /*raw_block_bytes=*/16).value(), "text");
    EXPECT_THAT(DecodeFile(bytes + member, {}, /*raw_block_bytes=*/16).status().ToString(),
                HasSubstr(absl::StrCat("no gzip header at byte ", member.size())));
  }
}

TEST(InputDecoderTest, RejectsWrongChecksumAndTrailingGarbage) {
  std::string bytes = CompressMember("text");
  EXPECT_THAT(DecodeFile(bytes + "trailing garbage").status().ToString(),
              HasSubstr("no gzip header at byte"));
  bytes[bytes.size() - 8] ^= 1;
  EXPECT_THAT(DecodeFile(bytes).status().ToString(), HasSubstr("checksum mismatch"));
}

}  // namespace
}  // namespace flockfork
