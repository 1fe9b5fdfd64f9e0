#include "paging/image/resume_pages.h"

#include <zstd.h>

#include <vector>

#include "base/status.h"

namespace flockfork {
namespace {

// Each thread adds a page, and the rest arrive with the other startup pages.
constexpr size_t kMaxResumePageCount = 32;
constexpr int kZstdLevel = 1;

std::vector<PageIndex> ListResumePages(const ImageIndex& image) {
  std::vector<PageIndex> pages;
  for (const proto::PageRun& run : image.GetLayout().resume_runs()) {
    for (uint64_t offset = 0; offset < run.page_count() && pages.size() < kMaxResumePageCount;
         ++offset) {
      if (image.IsData(run.first_page() + offset)) pages.push_back(run.first_page() + offset);
    }
  }
  return pages;
}

}  // namespace

absl::StatusOr<std::string> EncodeResumePages(const ImageIndex& image, PageSource& source) {
  std::vector<std::byte> bytes;
  for (const PageIndex page : ListResumePages(image)) {
    bytes.resize(bytes.size() + kPageSize);
    FF_RETURN_IF_ERROR(source.ReadPages(page, std::span(bytes).last(kPageSize)));
  }
  std::string encoded(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size_bytes =
      ZSTD_compress(encoded.data(), encoded.size(), bytes.data(), bytes.size(), kZstdLevel);
  if (ZSTD_isError(size_bytes) != 0) return absl::InternalError(ZSTD_getErrorName(size_bytes));
  encoded.resize(size_bytes);
  return encoded;
}

absl::Status DecodeResumePages(const ImageIndex& image, const std::string& encoded,
                               absl::FunctionRef<void(ConstPageSpan)> consume) {
  const std::vector<PageIndex> pages = ListResumePages(image);
  std::vector<std::byte> bytes(pages.size() * kPageSize);
  if (ZSTD_decompress(bytes.data(), bytes.size(), encoded.data(), encoded.size()) != bytes.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("resume_pages is not a zstd frame of %d pages", pages.size()));
  }
  for (size_t index = 0; index < pages.size(); ++index) {
    consume({pages[index], std::span(bytes).subspan(index * kPageSize, kPageSize)});
  }
  return absl::OkStatus();
}

}  // namespace flockfork
