#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "base/unique_fd.h"
#include "paging/page_runs.h"
#include "proto/image_file.pb.h"
#include "transport/page_digest.h"

namespace flockfork {

// A sparse tmpfs file with all of one image that is not in its BackingFile: a header, the digests
// and the other pages. It outlives the daemon. Thread-safe.
//
// The next daemon trusts only pages that match their digests. So writes need no order, and a failed
// one costs only a fetch.
class ImageRecord {
 public:
  // `directory_fd` must outlive the record.
  static absl::StatusOr<std::unique_ptr<ImageRecord>> Create(
      int directory_fd, const proto::ImageRecordHeader& header);

  struct Survivor {
    proto::ImageRecordHeader header;
    std::unique_ptr<ImageRecord> record;
  };
  // Returns the records of earlier daemons, the newest first, and only the newest for each backing
  // file. Deletes every other file that those do not need.
  static std::vector<Survivor> OpenSurvivors(int directory_fd);

  void WriteDigests(PageIndex first_page, std::span<const PageDigest> digests) const;
  // A page without a digest gets zeros.
  std::vector<PageDigest> ReadDigests(PageRange range) const;
  void EraseDigests(PageRange range) const;
  void ErasePages(PageRange range) const;

  // Each record has its own hard link to the image's BackingFile.
  std::string GetBackingFileName() const { return name_ + ".memory"; }
  // Has no effect if this record has a backing file already.
  void LinkBackingFile(const ImageRecord& base) const;
  // Removes both names.
  void Unlink() const;

  int GetFd() const { return fd_.Get(); }
  uint64_t GetPageOffset(PageIndex page) const { return pages_offset_ + page * kPageSize; }

 private:
  ImageRecord(int directory_fd, const proto::ImageRecordHeader& header, uint64_t header_bytes,
              UniqueFd fd);

  uint64_t GetDigestOffset(PageIndex page) const {
    return digests_offset_ + page * sizeof(PageDigest);
  }

  const int directory_fd_;
  const std::string name_;
  const uint64_t digests_offset_;
  const uint64_t pages_offset_;
  const UniqueFd fd_;
};

}  // namespace flockfork
