#include "transport/wire/frame.h"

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

Frame CreateFrame(Encoding encoding, const Bytes& pages) {
  Frame frame{.encoding = encoding, .pages = {3, 4, 99}, .payload = pages};
  frame.digests.resize(frame.pages.size());
  ComputePageDigests(pages, frame.digests);
  return frame;
}

ByteBuffer EncodeToNewBuffer(const Frame& frame) {
  return EncodeFrame(frame, AllocateFrameBuffer(frame.encoding, frame.pages.size()));
}

TEST(FrameTest, DecodesToTheOriginalInEveryEncoding) {
  const Bytes pages = GeneratePages(3, 2);
  for (const Encoding encoding : {Encoding::kRaw, Encoding::kLz4, Encoding::kZstd}) {
    const Frame original = CreateFrame(encoding, pages);
    const ByteBuffer encoded = EncodeToNewBuffer(original);
    const Frame frame = ParseFrame(encoded, kImagePageCount).value();
    EXPECT_EQ(frame.encoding, encoding);
    EXPECT_EQ(frame.pages, original.pages);
    EXPECT_EQ(frame.digests, original.digests);
    Bytes buffer;
    EXPECT_TRUE(std::ranges::equal(DecodePages(frame, buffer).value(), pages));
  }
}

TEST(FrameTest, ArrayOfWordsIsCompressedToItsRandomBytes) {
  Bytes pages = GeneratePages(3, 256);
  for (size_t index = 0; index < pages.size(); ++index) {
    if (index % 8 >= 3) pages[index] = static_cast<std::byte>(index % 8);
  }
  const ByteBuffer encoded = EncodeToNewBuffer(CreateFrame(Encoding::kZstd, pages));
  const Frame frame = ParseFrame(encoded, kImagePageCount).value();
  EXPECT_EQ(frame.encoding, Encoding::kZstdPlanes);
  EXPECT_LE(frame.payload.size(), pages.size() * 3 / 8 + 100);
  Bytes buffer;
  EXPECT_TRUE(std::ranges::equal(DecodePages(frame, buffer).value(), pages));
}

TEST(FrameTest, IncompressiblePagesAreSentRaw) {
  const ByteBuffer encoded = EncodeToNewBuffer(CreateFrame(Encoding::kZstd, GeneratePages(3, 256)));
  EXPECT_EQ(ParseFrame(encoded, kImagePageCount).value().encoding, Encoding::kRaw);
}

TEST(FrameTest, RejectsAPageOutsideTheImage) {
  EXPECT_FALSE(ParseFrame(EncodeToNewBuffer(CreateFrame(Encoding::kRaw, GeneratePages(3, 2))), 99));
}

TEST(FrameTest, RejectsEveryTruncation) {
  for (const Encoding encoding : {Encoding::kRaw, Encoding::kLz4, Encoding::kZstd}) {
    const ByteBuffer encoded = EncodeToNewBuffer(CreateFrame(encoding, GeneratePages(3, 1)));
    Bytes buffer;
    for (size_t size = 0; size < encoded.size(); ++size) {
      const auto frame = ParseFrame(std::span(encoded).first(size), kImagePageCount);
      EXPECT_FALSE(frame && DecodePages(*frame, buffer)) << "size=" << size;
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

// Returns how many of 1,000 frames `policy` tries to compress.
int CountCompressedFrames(CompressionPolicy& policy, size_t encoded_page_bytes) {
  int count = 0;
  for (int index = 0; index < 1000; ++index) {
    const Encoding encoding = policy.SelectEncoding();
    policy.RecordFrame(encoding, 1, encoded_page_bytes);
    count += encoding != Encoding::kRaw ? 1 : 0;
  }
  return count;
}

TEST(CompressionPolicyTest, OnlySamplesIncompressibleDataAndThenRecovers) {
  CompressionPolicy policy(Compression::kAdaptive);
  EXPECT_LT(CountCompressedFrames(policy, kPageSize), 60);
  EXPECT_GT(CountCompressedFrames(policy, kPageSize / 2), 950);
}

TEST(CompressionPolicyTest, StopsWhileTheLinkWaitsForTheCpuAndThenResumes) {
  CompressionPolicy policy(Compression::kAdaptive);
  for (int index = 0; index < 20; ++index) policy.RecordCpuWait(0.8);
  EXPECT_EQ(CountCompressedFrames(policy, kPageSize / 2), 0);
  for (int index = 0; index < 50; ++index) policy.RecordCpuWait(0);
  EXPECT_EQ(policy.SelectEncoding(), Encoding::kZstd);
}

TEST(CompressionPolicyTest, ContinuesWhileTheLinkWaitsForStorage) {
  CompressionPolicy policy(Compression::kAdaptive);
  for (int index = 0; index < 20; ++index) {
    // In the other intervals all workers are blocked.
    if (index % 4 == 0) policy.RecordPreparation(/*total_duration=*/20ms, /*load_duration=*/19ms);
    policy.RecordCpuWait(0.8);
  }
  EXPECT_EQ(policy.SelectEncoding(), Encoding::kZstd);
  for (int index = 0; index < 20; ++index) {
    policy.RecordPreparation(/*total_duration=*/20ms, /*load_duration=*/0ms);
    policy.RecordCpuWait(0.8);
  }
  EXPECT_EQ(policy.SelectEncoding(), Encoding::kRaw);
}

}  // namespace
}  // namespace flockfork
