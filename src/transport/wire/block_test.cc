#include "transport/wire/block.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "transport/sender/compression_policy.h"

namespace flockfork {
namespace {

constexpr uint64_t kImagePageCount = 100;

Bytes GeneratePages(size_t page_count, unsigned value_count) {
  std::minstd_rand random;
  Bytes bytes(page_count * kPageSize);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random() % value_count); });
  return bytes;
}

Block CreateBlock(Encoding encoding, const Bytes& pages) {
  Block block{.encoding = encoding, .pages = {3, 4, 99}, .payload = pages};
  block.digests.resize(block.pages.size());
  ComputePageDigests(pages, block.digests);
  return block;
}

ByteBuffer EncodeToNewBuffer(const Block& block) {
  return EncodeBlock(block, AllocateBlockBuffer(block.encoding, block.pages.size()));
}

TEST(BlockTest, DecodesToTheOriginalInEveryEncoding) {
  const Bytes pages = GeneratePages(3, 2);
  for (const Encoding encoding : {Encoding::kRaw, Encoding::kLz4, Encoding::kZstd}) {
    const Block original = CreateBlock(encoding, pages);
    const ByteBuffer encoded = EncodeToNewBuffer(original);
    const Block block = ParseBlock(encoded, kImagePageCount).value();
    EXPECT_EQ(block.encoding, encoding);
    EXPECT_EQ(block.pages, original.pages);
    EXPECT_EQ(block.digests, original.digests);
    Bytes buffer;
    EXPECT_TRUE(std::ranges::equal(DecodePages(block, buffer).value(), pages));
  }
}

TEST(BlockTest, IncompressiblePagesAreSentRaw) {
  const ByteBuffer encoded = EncodeToNewBuffer(CreateBlock(Encoding::kZstd, GeneratePages(3, 256)));
  EXPECT_EQ(ParseBlock(encoded, kImagePageCount).value().encoding, Encoding::kRaw);
}

TEST(BlockTest, RejectsAPageOutsideTheImage) {
  EXPECT_FALSE(ParseBlock(EncodeToNewBuffer(CreateBlock(Encoding::kRaw, GeneratePages(3, 2))), 99));
}

TEST(BlockTest, RejectsEveryTruncation) {
  for (const Encoding encoding : {Encoding::kRaw, Encoding::kLz4, Encoding::kZstd}) {
    const ByteBuffer encoded = EncodeToNewBuffer(CreateBlock(encoding, GeneratePages(3, 1)));
    Bytes buffer;
    for (size_t size = 0; size < encoded.size(); ++size) {
      const auto block = ParseBlock(std::span(encoded).first(size), kImagePageCount);
      EXPECT_FALSE(block && DecodePages(*block, buffer)) << "size=" << size;
    }
  }
}

// Single pages are hashed by OpenSSL and batches by IPsec-MB, so each checks the other.
TEST(PageDigestTest, BatchesOfEverySizeAgreeWithSinglePages) {
  const Bytes pages = GeneratePages(40, 256);
  for (size_t count = 0; count <= 40; ++count) {
    std::vector<PageDigest> digests(count);
    ComputePageDigests(std::span(pages).first(count * kPageSize), digests);
    for (size_t index = 0; index < count; ++index) {
      PageDigest expected_digest;
      ComputePageDigests(std::span(pages).subspan(index * kPageSize, kPageSize),
                         {&expected_digest, 1});
      ASSERT_EQ(digests[index], expected_digest);
    }
  }
}

// Returns how many of 1,000 blocks `policy` tries to compress.
int CountCompressedBlocks(CompressionPolicy& policy, size_t encoded_page_bytes) {
  int count = 0;
  for (int index = 0; index < 1000; ++index) {
    const Encoding encoding = policy.SelectEncoding();
    policy.RecordBlock(encoding, 1, encoded_page_bytes);
    count += encoding != Encoding::kRaw ? 1 : 0;
  }
  return count;
}

TEST(CompressionPolicyTest, OnlySamplesIncompressibleDataAndThenRecovers) {
  CompressionPolicy policy(Compression::kAdaptive);
  EXPECT_LT(CountCompressedBlocks(policy, kPageSize), 60);
  EXPECT_GT(CountCompressedBlocks(policy, kPageSize / 2), 950);
}

TEST(CompressionPolicyTest, StopsWhileTheLinkWaitsForTheCpuAndThenResumes) {
  CompressionPolicy policy(Compression::kAdaptive);
  for (int index = 0; index < 20; ++index) policy.RecordCpuWait(0.8);
  EXPECT_EQ(CountCompressedBlocks(policy, kPageSize / 2), 0);
  for (int index = 0; index < 50; ++index) policy.RecordCpuWait(0);
  EXPECT_EQ(policy.SelectEncoding(), Encoding::kZstd);
}

}  // namespace
}  // namespace flockfork
