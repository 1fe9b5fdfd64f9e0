#include "paging/cache/image_record.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/file_io.h"
#include "paging/cache/backing_file.h"
#include "paging/stored/file_header.h"

namespace flockfork {
namespace {

// A daemon deletes the records of any other version.
constexpr FileFormat kRecordFormat{{'F', 'F', 'R', 'E', 'C', 'O', 'R', 'D'}, 1};

}  // namespace

ImageRecord::ImageRecord(int directory_fd, const proto::ImageRecordHeader& header,
                         uint64_t header_bytes, UniqueFd fd)
    : directory_fd_(directory_fd),
      name_(std::to_string(header.sequence_number())),
      digests_offset_(header_bytes),
      pages_offset_(RoundUp(GetDigestOffset(header.layout().page_count()), kPageSize)),
      fd_(std::move(fd)) {}

absl::StatusOr<std::unique_ptr<ImageRecord>> ImageRecord::Create(
    int directory_fd, const proto::ImageRecordHeader& header) {
  UniqueFd fd(openat(directory_fd, std::to_string(header.sequence_number()).c_str(),
                     O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!fd.IsValid()) return MakeErrnoError("creating the record of an image failed");
  const EncodedHeader encoded = EncodeFileHeader(kRecordFormat, header);
  std::unique_ptr<ImageRecord> record(
      new ImageRecord(directory_fd, header, encoded.bytes.size(), std::move(fd)));
  absl::Status status = WriteFullyAt(record->GetFd(), 0, encoded.bytes);
  if (ftruncate(record->GetFd(), record->GetPageOffset(header.layout().page_count() + 1)) != 0) {
    status = MakeErrnoError("resizing the record of an image failed");
  }
  if (status.ok()) return record;
  record->Unlink();
  return status;
}

std::vector<ImageRecord::Survivor> ImageRecord::OpenSurvivors(int directory_fd) {
  std::set<std::string> unneeded_names;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(absl::StrCat("/proc/self/fd/", directory_fd), error)) {
    unneeded_names.insert(entry.path().filename());
  }
  std::vector<Survivor> candidates;
  for (const std::string& name : unneeded_names) {
    UniqueFd fd(openat(directory_fd, name.c_str(), O_RDWR | O_CLOEXEC));
    proto::ImageRecordHeader header;
    const auto extent =
        ReadFileHeader(kRecordFormat, std::bind_front(ReadFullyAt, fd.Get()), header);
    if (!extent.ok() || name != std::to_string(header.sequence_number())) continue;
    std::unique_ptr<ImageRecord> record(
        new ImageRecord(directory_fd, header, extent->size_bytes, std::move(fd)));
    candidates.push_back({std::move(header), std::move(record)});
  }
  std::ranges::sort(candidates, std::greater(),
                    [](const Survivor& survivor) { return survivor.header.sequence_number(); });
  std::vector<Survivor> survivors;
  std::set<ino_t> used_inodes;
  for (Survivor& candidate : candidates) {
    const std::string file_name = candidate.record->GetBackingFileName();
    struct stat attributes {};
    if (fstatat(directory_fd, file_name.c_str(), &attributes, 0) == 0 &&
        !used_inodes.insert(attributes.st_ino).second) {
      continue;
    }
    unneeded_names.erase(file_name);
    unneeded_names.erase(candidate.record->name_);
    survivors.push_back(std::move(candidate));
  }
  for (const std::string& name : unneeded_names) unlinkat(directory_fd, name.c_str(), 0);
  return survivors;
}

void ImageRecord::WriteDigests(PageIndex first_page, std::span<const PageDigest> digests) const {
  WriteFullyAt(fd_.Get(), GetDigestOffset(first_page), std::as_bytes(digests)).IgnoreError();
}

std::vector<PageDigest> ImageRecord::ReadDigests(PageRange range) const {
  std::vector<PageDigest> digests(range.page_count);
  ReadFullyAt(fd_.Get(), GetDigestOffset(range.first_page),
              std::as_writable_bytes(std::span(digests)))
      .IgnoreError();
  return digests;
}

void ImageRecord::EraseDigests(PageRange range) const {
  PunchFileHole(fd_.Get(), GetDigestOffset(range.first_page),
                range.page_count * sizeof(PageDigest));
}

void ImageRecord::ErasePages(PageRange range) const {
  PunchFileHole(fd_.Get(), GetPageOffset(range.first_page), range.page_count * kPageSize);
}

void ImageRecord::LinkBackingFile(const ImageRecord& base) const {
  std::ignore = linkat(directory_fd_, base.GetBackingFileName().c_str(), directory_fd_,
                       GetBackingFileName().c_str(), 0);
}

void ImageRecord::Unlink() const {
  unlinkat(directory_fd_, name_.c_str(), 0);
  unlinkat(directory_fd_, GetBackingFileName().c_str(), 0);
}

}  // namespace flockfork
