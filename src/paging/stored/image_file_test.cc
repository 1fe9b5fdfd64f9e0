#include "paging/stored/image_file.h"

#include <sys/mman.h>

#include <numeric>
#include <random>

#include "base/parallel.h"
#include "base/test_support.h"
#include "paging/stored/image_file_pages.h"
#include "paging/testing/test_image.h"

namespace flockfork {
namespace {

using Bytes = std::vector<std::byte>;

std::shared_ptr<TestImage> MakeSparseImage(uint64_t seed) {
  auto image = std::make_shared<TestImage>(700, seed);
  for (const PageRange range : {PageRange{0, 3}, {130, 1}, {200, 300}, {698, 2}}) {
    image->AddZeroRun(range);
  }
  return image;
}

Bytes EncodeImage(const std::shared_ptr<TestImage>& image, const std::string& image_id) {
  proto::ImageFileHeader header;
  header.set_image_id(image_id);
  header.set_launch_data(std::string(5000, 'd'));
  *header.mutable_layout() = image->GetLayout();
  ImageFileEncoder encoder(header, image);
  Bytes file(encoder.GetSizeBytes());
  for (std::span rest(file); !rest.empty();) {
    rest = rest.subspan(GetValue(encoder.ReadBytes(rest.first(std::min(rest.size(), 99'999UL)))));
  }
  EXPECT_EQ(GetValue(encoder.ReadBytes(file)), 0);
  return file;
}

ReadAtFunction CreateReadFunction(Bytes file, std::atomic<size_t>* read_bytes = nullptr) {
  return [file = std::move(file), read_bytes](uint64_t offset, std::span<std::byte> destination) {
    const auto rest = std::span(file).subspan(std::min(offset, file.size()));
    const size_t size_bytes = std::min(rest.size(), destination.size());
    std::ranges::copy(rest.first(size_bytes), destination.begin());
    if (read_bytes != nullptr) *read_bytes += size_bytes;
    return size_bytes;
  };
}

absl::StatusOr<std::shared_ptr<ImageFileReader>> OpenImage(Bytes file) {
  return ImageFileReader::Open(CreateReadFunction(std::move(file)), "new");
}

absl::Status ReadWholeImage(Bytes file) {
  FF_ASSIGN_OR_RETURN(const auto reader, OpenImage(std::move(file)));
  Bytes pages(reader->GetHeader().layout().page_count() * kPageSize);
  const auto source = GetValue(ImageFilePages::Create(reader));
  absl::Status status = source->ReadPages(0, pages);
  EXPECT_EQ(source->ReadPages(0, pages).code(), status.code());
  return status;
}

// Reads `page_count` pages that are `stride` apart, in random order and on several threads.
void ReadShuffledPages(PageSource& source, const TestImage& image, size_t page_count,
                       uint64_t stride) {
  PageList pages(page_count);
  std::iota(pages.begin(), pages.end(), 0);
  std::shuffle(pages.begin(), pages.end(), std::mt19937(1));  // NOLINT(cert-msc*)
  RunInParallel(pages.size(), 4, [&](size_t index) {
    Bytes page(kPageSize);
    EXPECT_OK(source.ReadPages(pages[index] * stride, page));
    EXPECT_TRUE(image.Matches(page.data(), {pages[index] * stride, 1}));
  });
}

TEST(ImageFileTest, ReadsAnyRange) {
  const auto image = MakeSparseImage(1);
  const auto reader = GetValue(OpenImage(EncodeImage(image, "new")));
  EXPECT_EQ(reader->GetHeader().launch_data(), std::string(5000, 'd'));
  const auto source = GetValue(ImageFilePages::Create(reader));
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (int repetition = 0; repetition < 200; ++repetition) {
    const PageIndex first_page = random() % 700;
    const PageRange range{first_page, 1 + random() % (700 - first_page)};
    Bytes pages(range.page_count * kPageSize, std::byte{1});
    ASSERT_OK(source->ReadPages(first_page, pages));
    ASSERT_TRUE(image->Matches(pages.data(), range));
  }
  Bytes page(kPageSize);
  EXPECT_TRUE(absl::IsOutOfRange(source->ReadPages(700, page)));
}

TEST(ImageFileTest, ReturnsTheDigestsOfScatteredPages) {
  const auto image = MakeSparseImage(1);
  const auto source =
      GetValue(ImageFilePages::Create(GetValue(OpenImage(EncodeImage(image, "new")))));
  const PageList pages = {2, 3, 129, 130, 131, 600, 699};
  Bytes bytes(pages.size() * kPageSize, std::byte{1});
  std::vector<PageDigest> digests(pages.size());
  EXPECT_GT(GetValue(ReadPagesAndDigests(*source, pages, bytes, digests)), Duration{});
  for (size_t index = 0; index < pages.size(); ++index) {
    EXPECT_TRUE(image->Matches(&bytes[index * kPageSize], {pages[index], 1})) << pages[index];
  }
  std::vector<PageDigest> expected_digests(pages.size());
  ComputePageDigests(bytes, expected_digests);
  EXPECT_EQ(digests, expected_digests);
}

TEST(ImageFileTest, TransferReadsEachBlockOnceAndStaysWithinItsBudget) {
  constexpr uint64_t kPageCount = 20'000;
  constexpr uint64_t kStride = 50;
  const auto image = std::make_shared<TestImage>(kPageCount, /*seed=*/1);
  const Bytes file = EncodeImage(image, "new");
  ASSERT_GT(file.size(), (SegmentCache::kMinSegmentCount + 4) * kHugePageSize);
  std::atomic<size_t> read_bytes = 0;
  std::atomic<uint64_t> limit_bytes = UINT64_MAX;
  const auto budget = std::make_shared<SegmentBudget>();
  budget->get_limit_bytes = [&] { return limit_bytes.load(); };
  auto pages = GetValue(ImageFilePages::Create(
      GetValue(ImageFileReader::Open(CreateReadFunction(file, &read_bytes), "new")), budget));
  auto transfer = pages->StartTransfer();
  ReadShuffledPages(*transfer, *image, kPageCount / kStride, kStride);
  ReadShuffledPages(*pages->StartTransfer(), *image, kPageCount / kStride, kStride);
  // If the kernel is short of memory, it reclaims segments, which are then read a second time.
  EXPECT_LT(read_bytes, 2 * file.size());

  const auto wait_for_segment_count = [&](size_t count) {
    return WaitUntil([&] { return budget->used_bytes == count * kHugePageSize; });
  };
  transfer.reset();
  EXPECT_TRUE(wait_for_segment_count(SegmentCache::kRetainedSegmentCount));
  limit_bytes = 0;
  transfer = pages->StartTransfer();
  ReadShuffledPages(*transfer, *image, kPageCount / kStride, kStride);
  EXPECT_TRUE(wait_for_segment_count(SegmentCache::kMinSegmentCount));
  transfer.reset();
  pages.reset();
  EXPECT_EQ(budget->used_bytes, 0);
}

TEST(ImageFileTest, ReadsReclaimedMemoryAgain) {
  const auto image = std::make_shared<TestImage>(700, /*seed=*/1);
  const auto source =
      GetValue(ImageFilePages::Create(GetValue(OpenImage(EncodeImage(image, "new")))));
  Bytes pages(8 * kPageSize);
  ASSERT_OK(source->ReadPages(0, pages));
  // A block's digests, one of its pages, and both.
  for (const PageRange range : {PageRange{0, 1}, {3, 1}, {0, 512}}) {
    const std::span<std::byte> bytes =
        MutablePageSpan{0, source->GetCacheForTesting().GetMemoryForTesting()}.Slice(range).bytes;
    ASSERT_EQ(madvise(bytes.data(), bytes.size(), MADV_DONTNEED), 0);
    ASSERT_OK(source->ReadPages(0, pages));
    EXPECT_TRUE(image->Matches(pages.data(), {0, 8}));
  }
}

TEST(ImageFileTest, UsesTheCheckedReadAfterDamageThatTheQuickReadMisses) {
  const auto image = MakeSparseImage(1);
  const Bytes file = EncodeImage(image, "new");
  // A seal, a digest and a page.
  for (const size_t offset : {1 << 20, (1 << 20) + 100, 1'700'000}) {
    Bytes damaged_file = file;
    damaged_file[offset] ^= std::byte{0x40};
    std::atomic<size_t> quick_read_bytes = 0;
    const auto source = GetValue(ImageFilePages::Create(GetValue(ImageFileReader::Open(
        CreateReadFunction(file), "new", CreateReadFunction(damaged_file, &quick_read_bytes)))));
    Bytes pages(700 * kPageSize);
    ASSERT_OK(source->ReadPages(0, pages));
    EXPECT_TRUE(image->Matches(pages.data(), {0, 700})) << offset;
    EXPECT_GT(quick_read_bytes, 0);
  }
}

TEST(ImageFileTest, DetectsCorruptionAndTruncation) {
  const Bytes file = EncodeImage(MakeSparseImage(1), "new");
  EXPECT_OK(ReadWholeImage(file));
  // The magic number, size, digest and message of the header; a seal, a digest and a page.
  for (const size_t offset : {0, 19, 30, 100, 1 << 20, (1 << 20) + 100, 1'700'000}) {
    Bytes damaged_file = file;
    damaged_file[offset] ^= std::byte{0x40};
    EXPECT_TRUE(absl::IsDataLoss(ReadWholeImage(damaged_file))) << offset;
    damaged_file.resize(offset);
    EXPECT_TRUE(absl::IsDataLoss(ReadWholeImage(damaged_file))) << offset;
  }
  Bytes later_version = file;
  later_version[8] = std::byte{2};
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadWholeImage(later_version)));
}

TEST(ImageFileTest, DetectsBlocksOfAnotherImageOrPosition) {
  const Bytes file = EncodeImage(MakeSparseImage(1), "new");
  const Bytes old_file = EncodeImage(MakeSparseImage(2), "old");
  EXPECT_TRUE(absl::IsDataLoss(ReadWholeImage(old_file)));
  for (const std::byte* block : {&old_file[1 << 20], &file[(1 << 20) + sizeof(ImageFileBlock)]}) {
    Bytes mixed_file = file;
    std::copy_n(block, sizeof(ImageFileBlock), &mixed_file[1 << 20]);
    EXPECT_TRUE(absl::IsDataLoss(ReadWholeImage(mixed_file)));
  }
}

}  // namespace
}  // namespace flockfork
