#include "cluster/host/image_fetch.h"

#include <algorithm>

#include "base/file_io.h"
#include "cluster/host/standby_files.h"

namespace flockfork {
namespace {

constexpr uint64_t kBatchPageCount = 2048;

// A file that has each page at its offset in the image.
class CopiedPages final : public PageSource {
 public:
  explicit CopiedPages(UniqueFd file) : file_(std::move(file)) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    FF_ASSIGN_OR_RETURN(const size_t size_bytes,
                        ReadFullyAt(file_.Get(), first_page * kPageSize, destination));
    if (size_bytes == destination.size()) return absl::OkStatus();
    return absl::DataLossError("the copy of a served file is truncated");
  }

 private:
  const UniqueFd file_;
};

// Also writes the pages to `copy_fd`, unless that is negative.
absl::Status FetchRange(Generation& generation, PageRange range, int copy_fd,
                        absl::FunctionRef<bool()> is_needed) {
  std::vector<std::byte> buffer;
  for (PageIndex page = range.first_page; page < range.GetEnd(); page += kBatchPageCount) {
    if (!is_needed()) return absl::CancelledError("the image is no longer needed");
    buffer.resize(std::min(kBatchPageCount, range.GetEnd() - page) * kPageSize);
    FF_RETURN_IF_ERROR(generation.ReadPages(page, buffer));
    if (copy_fd >= 0) FF_RETURN_IF_ERROR(WriteFullyAt(copy_fd, page * kPageSize, buffer));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status FetchImage(const ForkImage& image, std::span<const int> served_file_indexes,
                        const DataDirectory& data_directory, absl::FunctionRef<bool()> is_needed) {
  Generation& generation = *image.generation;
  for (const proto::MemoryExtent& extent : image.descriptor.layout().memory_extents()) {
    FF_RETURN_IF_ERROR(FetchRange(generation, {extent.first_page(), extent.page_count()},
                                  /*copy_fd=*/-1, is_needed));
  }

  std::vector<PageRange> file_ranges;
  for (const int index : served_file_indexes) {
    const proto::FileContents& contents =
        image.descriptor.open_files(index).regular_file().contents();
    const PageRange range{contents.first_page(),
                          RoundUp(contents.size_bytes(), kPageSize) / kPageSize};
    if (range.page_count > 0 &&
        std::ranges::count(file_ranges, range.first_page, &PageRange::first_page) == 0) {
      file_ranges.push_back(range);
    }
  }
  if (file_ranges.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(UniqueFd file, CreatePageFile(data_directory, file_ranges));
  for (const PageRange range : file_ranges) {
    FF_RETURN_IF_ERROR(FetchRange(generation, range, file.Get(), is_needed));
  }
  const auto copy = std::make_shared<CopiedPages>(std::move(file));
  for (const PageRange range : file_ranges) generation.AddReopenedPages(range, copy);
  return absl::OkStatus();
}

}  // namespace flockfork
