#include "cluster/host/standby_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "checkpoint/blocking_worker.h"
#include "checkpoint/files/checked_source.h"
#include "process/file_credentials.h"
#include "results/data_directory.h"

namespace flockfork {
namespace {

using RegularFile = proto::OpenFile::RegularFile;

constexpr Duration kReopenTimeout = 2s;
// The rest of the available disk space is left to results, which cannot be fetched again.
constexpr uint64_t kDiskShareDivisor = 4;

class ReopenedFilePages final : public PageSource {
 public:
  ReopenedFilePages(std::shared_ptr<ByteSource> bytes, PageIndex first_page)
      : bytes_(std::move(bytes)), first_page_(first_page) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    return bytes_->ReadBytes((first_page - first_page_) * kPageSize, destination);
  }

 private:
  const std::shared_ptr<ByteSource> bytes_;
  const PageIndex first_page_;
};

bool IsSameFile(int fd, const RegularFile& file) {
  const absl::StatusOr<proto::FileIdentity> identity = GetFileIdentity(fd);
  return identity.ok() && identity->SerializeAsString() == file.identity().SerializeAsString();
}

UniqueFd OpenAsGuest(const RegularFile& file, const proto::Credentials& credentials) {
  const ScopedFileCredentials scoped_credentials(credentials);
  // On this host the path can name a device or a FIFO, which must not be opened.
  const UniqueFd path(open(file.path().c_str(), O_PATH | O_CLOEXEC));
  return IsSameFile(path.Get(), file) ? ReopenFile(path.Get(), O_RDONLY | O_NONBLOCK) : UniqueFd();
}

// Returns null unless this host has `file`, and would notice any write to it.
std::shared_ptr<PageSource> ReopenServedFile(const RegularFile& file,
                                             const proto::Credentials& credentials, uid_t uid) {
  const UniqueFd fd = OpenAsGuest(file, credentials);
  if (!fd.IsValid()) return nullptr;
  const auto source = SourceFile::Open(fd.Get(), file.path());
  if (!source.ok() || (*source)->IsVolatile() || !IsSameFile(fd.Get(), file)) return nullptr;
  return std::make_shared<ReopenedFilePages>(MakeCheckedSource(*source, *source, uid),
                                             file.contents().first_page());
}

// Returns the ranges of ImageLayout.standby_excluded_runs whose files this host lacks.
std::vector<PageRange> ReopenServedFiles(const ForkImage& image) {
  struct File {
    PageRange range;
    std::shared_ptr<PageSource> source;  // Belongs to the worker until its calls have ended.
  };
  const proto::Descriptor& descriptor = image.descriptor;
  // Each run starts at the first page of its file.
  const auto files = std::make_shared<std::map<PageIndex, File>>();
  for (const proto::PageRun& run : descriptor.layout().standby_excluded_runs()) {
    (*files)[run.first_page()].range = {run.first_page(), run.page_count()};
  }
  if (files->empty()) return {};

  const auto worker = BlockingWorker::Start(descriptor.uid());
  for (const proto::OpenFile& open_file : descriptor.open_files()) {
    const RegularFile& file = open_file.regular_file();
    if (!worker.ok() || file.is_always_served() || file.contents().size_bytes() == 0) continue;
    (*worker)->PostCall(
        [files, file, credentials = GetHostCredentials(descriptor), uid = descriptor.uid()] {
          const auto entry = files->find(file.contents().first_page());
          if (entry != files->end())
            entry->second.source = ReopenServedFile(file, credentials, uid);
          return absl::OkStatus();
        });
  }
  const bool has_finished =
      worker.ok() && (*worker)->WaitForCalls(Clock::now() + kReopenTimeout).ok();
  std::vector<PageRange> remaining_ranges;
  for (const auto& [first_page, file] : *files) {
    if (has_finished && file.source != nullptr) {
      image.generation->AddReopenedPages(file.range, file.source);
    } else {
      remaining_ranges.push_back(file.range);
    }
  }
  return remaining_ranges;
}

}  // namespace

absl::StatusOr<UniqueFd> CreatePageFile(const DataDirectory& data_directory,
                                        std::span<const PageRange> ranges) {
  uint64_t size_bytes = 0;
  for (const PageRange range : ranges) size_bytes += range.page_count * kPageSize;
  const uint64_t max_bytes = data_directory.GetAvailableBytes() / kDiskShareDivisor;
  if (size_bytes > max_bytes) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("the parent's open files need %d bytes in data_directory, and may take %d",
                        size_bytes, max_bytes));
  }
  FF_ASSIGN_OR_RETURN(const TemporaryFile file, data_directory.CreateFile());
  FF_RETURN_IF_ERROR(data_directory.WriteWithinLimit(size_bytes, [&] {
    for (const PageRange range : ranges) {
      if (fallocate(file.GetFd(), 0, static_cast<off_t>(range.first_page * kPageSize),
                    static_cast<off_t>(range.page_count * kPageSize)) != 0 &&
          errno != EOPNOTSUPP) {
        return MakeErrnoError("fallocate of %s failed", file.GetPath().string());
      }
    }
    return absl::OkStatus();
  }));
  // This descriptor outlasts the file's name.
  UniqueFd copy(fcntl(file.GetFd(), F_DUPFD_CLOEXEC, 0));
  if (!copy.IsValid()) return MakeErrnoError("cannot duplicate fd=%d", file.GetFd());
  return copy;
}

bool StandbyFiles::PrepareFiles(const std::shared_ptr<const ForkImage>& image,
                                const std::string& fork_id) {
  if (image_.lock() != image) {
    image_ = image;
    remaining_ranges_ = ReopenServedFiles(*image);
  }
  if (remaining_ranges_.empty()) return true;
  const absl::Status status = StartCopy(*image->generation);
  if (!status.ok() && !std::exchange(has_logged_failure_, true)) {
    spdlog::warn("fork_id={} the standby stays incomplete: {}", fork_id, status.ToString());
  }
  return status.ok();
}

absl::Status StandbyFiles::StartCopy(Generation& generation) {
  FF_ASSIGN_OR_RETURN(UniqueFd copy, CreatePageFile(data_directory_, remaining_ranges_));
  generation.CopyPagesToFile(std::exchange(remaining_ranges_, {}), std::move(copy));
  return absl::OkStatus();
}

}  // namespace flockfork
