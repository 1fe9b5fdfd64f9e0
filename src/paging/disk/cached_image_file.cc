#include "paging/disk/cached_image_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/file_io.h"

namespace flockfork {

CachedImageFile::CachedImageFile(std::filesystem::path path, proto::ImageFileHeader header,
                                 ImageFileGeometry geometry, State state)
    : path_(std::move(path)),
      header_(std::move(header)),
      geometry_(std::move(geometry)),
      pages_(header_.layout().page_count()),
      state_(state) {}

std::shared_ptr<CachedImageFile> CachedImageFile::Create(const std::filesystem::path& directory,
                                                         proto::ImageFileHeader header) {
  ImageFileGeometry geometry(header.layout(), EncodeFileHeader(kImageFileFormat, header).extent);
  std::filesystem::path path = directory / absl::BytesToHexString(header.image_id());
  return std::shared_ptr<CachedImageFile>(
      new CachedImageFile(std::move(path), std::move(header), std::move(geometry), State::kNew));
}

absl::StatusOr<std::shared_ptr<CachedImageFile>> CachedImageFile::Open(
    const std::filesystem::path& path) {
  const UniqueFd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  proto::ImageFileHeader header;
  FF_ASSIGN_OR_RETURN(
      ImageFileGeometry geometry,
      ReadImageFileHeader(std::bind_front(ReadFullyAt, fd.Get()),
                          absl::HexStringToBytes(path.filename().string()), header));
  std::vector<uint64_t> words(RoundUp(header.layout().page_count(), PageSet::kWordBits) /
                              PageSet::kWordBits);
  const ImageIndex index(header.layout());
  std::shared_ptr<CachedImageFile> file(
      new CachedImageFile(path, std::move(header), std::move(geometry), State::kCreated));
  FF_RETURN_IF_ERROR(
      ReadFullyAt(fd.Get(), file->GetBitmapOffset(), std::as_writable_bytes(std::span(words)))
          .status());
  const auto is_listed = [&](PageIndex page) {
    return (words[page / PageSet::kWordBits] >> page % PageSet::kWordBits & 1) != 0;
  };
  for (const PageRange range : index.GetDataPages().ListRuns()) {
    VisitRuns(range, is_listed, [&](PageRange run) { file->pages_.Insert(run); });
  }
  return file;
}

std::vector<PageRange> CachedImageFile::ReadBlock(uint64_t block_index,
                                                  const PageSet& present_pages,
                                                  PageConsumer consume) {
  const absl::MutexLock lock(&GetBlockMutex(block_index));
  std::vector<std::pair<PageRange, uint64_t>> needed_runs;  // Each with its first slot.
  geometry_.VisitBlockRuns(block_index, [&](PageRange pages, PageRange slots) {
    VisitRuns(
        pages,
        [&](PageIndex page) { return pages_.Contains(page) && !present_pages.Contains(page); },
        [&](PageRange run) {
          needed_runs.emplace_back(run, slots.first_page + run.first_page - pages.first_page);
        });
  });
  if (needed_runs.empty()) return {};

  const UniqueFd fd(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  fcntl(fd.Get(), F_SETFL, O_DIRECT);  // Where this fails, the read uses the page cache.
  thread_local const auto block = std::make_unique<ImageFileBlock>();
  if (ReadExactly(std::bind_front(ReadFullyAt, fd.Get()), geometry_.GetBlockOffset(block_index),
                  std::as_writable_bytes(std::span(block.get(), 1)))
          .ok()) {
    geometry_.VerifyBlock(block_index, *block);
  } else {
    block->digests = {};
  }

  std::vector<PageRange> damaged_runs;
  for (const auto& [pages, first_slot] : needed_runs) {
    const ConstPageSpan source{pages.first_page,
                               block->GetSlots().Slice({first_slot, pages.page_count}).bytes};
    const auto digests = std::span(block->digests).subspan(first_slot);
    const auto is_damaged = [&](PageIndex page) {
      return digests[page - source.first_page] == PageDigest{};
    };
    VisitRuns(pages, std::not_fn(is_damaged), [&](PageRange run) {
      consume(source.Slice(run),
              digests.subspan(run.first_page - source.first_page, run.page_count));
    });
    VisitRuns(pages, is_damaged,
              [&](PageRange run) { pages_.Erase(damaged_runs.emplace_back(run)); });
  }
  return damaged_runs;
}

absl::StatusOr<uint64_t> CachedImageFile::WriteBlock(uint64_t block_index, const HostImage& image) {
  FF_ASSIGN_OR_RETURN(const UniqueFd fd, OpenForWriting());
  const absl::MutexLock lock(&GetBlockMutex(block_index));
  const uint64_t offset = geometry_.GetBlockOffset(block_index);
  thread_local const auto block = std::make_unique<ImageFileBlock>();
  const auto digest_page = std::as_writable_bytes(std::span(block.get(), 1)).first(kPageSize);
  uint64_t earlier_count = 0;
  geometry_.VisitBlockRuns(block_index, [&](PageRange pages, PageRange /*slots*/) {
    earlier_count += pages_.Count(pages);
  });
  if (earlier_count == 0 || ReadFullyAt(fd.Get(), offset, digest_page).value_or(0) != kPageSize ||
      block->seal != geometry_.ComputeSeal(block_index, *block)) {
    block->digests = {};
  }

  // The image's locks are not held during a write to the disk.
  std::vector<std::pair<PageRange, PageRange>> new_runs;
  geometry_.VisitBlockRuns(block_index, [&](PageRange pages, PageRange slots) {
    const auto copy_pages = [&](ConstPageSpan source) {
      const PageRange run = source.GetRange();
      const PageRange run_slots{slots.first_page + run.first_page - pages.first_page,
                                run.page_count};
      std::ranges::copy(source.bytes, block->GetSlots().Slice(run_slots).bytes.begin());
      for (uint64_t index = 0; index < run.page_count; ++index) {
        block->digests[run_slots.first_page + index] =
            image.GetDigests().GetDigests({run.first_page + index, 1}).front();
      }
      new_runs.emplace_back(run, run_slots);
    };
    PartitionRange(pages, pages_, [&](PageRange run, bool is_written) {
      if (!is_written) image.VisitPages(run, copy_pages);
    });
  });
  block->seal = geometry_.ComputeSeal(block_index, *block);
  uint64_t new_count = 0;
  for (const auto& [pages, slots] : new_runs) new_count += slots.page_count;
  if (new_count == ImageFileBlock::kSlotCount) {
    // The page cache's new memory would cost more CPU time than the disk does.
    fcntl(fd.Get(), F_SETFL, O_DIRECT);
    FF_RETURN_IF_ERROR(WriteFullyAt(fd.Get(), offset, std::as_bytes(std::span(block.get(), 1))));
    fcntl(fd.Get(), F_SETFL, 0);
  } else {
    for (const auto& [pages, slots] : new_runs) {
      FF_RETURN_IF_ERROR(WriteFullyAt(fd.Get(), offset + (1 + slots.first_page) * kPageSize,
                                      block->GetSlots().Slice(slots).bytes));
    }
    FF_RETURN_IF_ERROR(WriteFullyAt(fd.Get(), offset, digest_page));
  }
  uint64_t page_count = 0;
  for (const auto& [pages, slots] : new_runs) {
    page_count += pages_.Insert(pages);
    FF_RETURN_IF_ERROR(WriteBitmap(fd.Get(), pages));
  }
  if (earlier_count + page_count == ImageFileBlock::kSlotCount) {
    sync_file_range(fd.Get(), offset, sizeof(ImageFileBlock), SYNC_FILE_RANGE_WRITE);
  }
  return page_count;
}

absl::Status CachedImageFile::WriteBitmap(int fd, PageRange range) const {
  std::vector<uint64_t> words;
  ForEachWordMask(range, [&](size_t word_index, uint64_t /*mask*/) {
    words.push_back(pages_.GetWord(word_index));
  });
  return WriteFullyAt(fd,
                      GetBitmapOffset() + range.first_page / PageSet::kWordBits * sizeof words[0],
                      std::as_bytes(std::span(words)));
}

absl::StatusOr<UniqueFd> CachedImageFile::OpenForWriting() {
  const absl::MutexLock lock(&mutex_);
  if (state_ == State::kDeleted) return absl::NotFoundError(path_.string() + " was deleted");
  const bool is_new = std::exchange(state_, State::kCreated) == State::kNew;
  if (is_new) mkdir(path_.parent_path().c_str(), S_IRWXU);
  UniqueFd fd(open(path_.c_str(), O_RDWR | O_CLOEXEC | (is_new ? O_CREAT | O_TRUNC : 0),
                   S_IRUSR | S_IWUSR));
  if (!fd.IsValid()) return MakeErrnoError("cannot open %s", path_.string());
  if (is_new) {
    FF_RETURN_IF_ERROR(WriteFully(fd.Get(), EncodeFileHeader(kImageFileFormat, header_).bytes));
  }
  return fd;
}

void CachedImageFile::FlushFile() const {
  const UniqueFd fd(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd.IsValid()) return;
  fdatasync(fd.Get());
  posix_fadvise(fd.Get(), 0, 0, POSIX_FADV_DONTNEED);
  futimens(fd.Get(), nullptr);
}

void CachedImageFile::DeleteFile() {
  const absl::MutexLock lock(&mutex_);
  if (std::exchange(state_, State::kDeleted) != State::kDeleted) unlink(path_.c_str());
}

}  // namespace flockfork
