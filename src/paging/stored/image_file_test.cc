#include "paging/stored/image_file.h"

#include <random>

#include "base/test_support.h"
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

absl::StatusOr<std::shared_ptr<ImageFileReader>> OpenImage(Bytes file) {
  return ImageFileReader::Open(
      [file = std::move(file)](uint64_t offset, std::span<std::byte> destination) {
        const auto rest = std::span(file).subspan(std::min(offset, file.size()));
        const size_t size_bytes = std::min(rest.size(), destination.size());
        std::ranges::copy(rest.first(size_bytes), destination.begin());
        return size_bytes;
      },
      "new");
}

absl::Status ReadWholeImage(Bytes file) {
  FF_ASSIGN_OR_RETURN(const auto reader, OpenImage(std::move(file)));
  Bytes pages(reader->GetHeader().layout().page_count() * kPageSize);
  absl::Status status = reader->ReadPages(0, pages);
  EXPECT_EQ(reader->ReadPages(0, pages), status);
  EXPECT_EQ(reader->VerifyAllBlocks(), status);
  return status;
}

TEST(ImageFileTest, ReadsAnyRange) {
  const auto image = MakeSparseImage(1);
  const auto reader = GetValue(OpenImage(EncodeImage(image, "new")));
  EXPECT_EQ(reader->GetHeader().launch_data(), std::string(5000, 'd'));
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (int repetition = 0; repetition < 200; ++repetition) {
    const PageIndex first_page = random() % 700;
    const PageRange range{first_page, 1 + random() % (700 - first_page)};
    Bytes pages(range.page_count * kPageSize, std::byte{1});
    ASSERT_OK(reader->ReadPages(first_page, pages));
    ASSERT_TRUE(image->Matches(pages.data(), range));
  }
  Bytes page(kPageSize);
  EXPECT_TRUE(absl::IsOutOfRange(reader->ReadPages(700, page)));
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
