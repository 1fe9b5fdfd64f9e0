#include "cluster/files/written_files.h"

#include <absl/strings/escaping.h>
#include <archive.h>
#include <archive_entry.h>

#include <fstream>
#include <sstream>

#include "base/file_io.h"
#include "cluster/file_guard/file_output_policy.h"
#include "files/sqlite_files.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "results/clone_log.h"

namespace flockfork {
namespace {

constexpr size_t kArchiveBufferBytes = size_t{1} << 20;

class ArchiveWriter {
 public:
  explicit ArchiveWriter(const DataDirectory& directory) : directory_(directory) {}

  absl::Status AddEntry(const PrivateLayers::Entry& entry) {
    if (!file_.has_value()) {
      FF_ASSIGN_OR_RETURN(file_, directory_.CreateFile());
      archive_write_set_format_gnutar(archive_.get());
      archive_write_set_bytes_per_block(archive_.get(), kArchiveBufferBytes);
      archive_write_set_bytes_in_last_block(archive_.get(), 1);
      FF_RETURN_IF_ERROR(
          CheckResult(archive_write_open(archive_.get(), this, nullptr, WriteBlock, nullptr)));
    }
    const bool is_link = S_ISLNK(entry.status.st_mode);
    FF_ASSIGN_OR_RETURN(const UniqueFd source,
                        OpenWithoutLinks(entry.directory_fd, entry.name,
                                         is_link ? O_PATH | O_NOFOLLOW : O_RDONLY | O_NONBLOCK));
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(),
                                                                               archive_entry_free);
    archive_entry_copy_stat(header.get(), &entry.status);
    archive_entry_copy_pathname(header.get(), entry.path.c_str() + 1);
    if (is_link) archive_entry_copy_symlink(header.get(), ReadLinkTarget(source.Get()).c_str());
    FF_RETURN_IF_ERROR(CheckResult(archive_write_header(archive_.get(), header.get())));
    return is_link ? absl::OkStatus() : CopyContents(source.Get(), entry.status.st_size);
  }

  absl::Status PublishArchive(const std::string& fork_id, const std::string& file_name) {
    FF_RETURN_IF_ERROR(CheckResult(archive_write_close(archive_.get())));
    if (fsync(file_->GetFd()) != 0) return MakeErrnoError("fsync failed");
    FF_RETURN_IF_ERROR(directory_.PublishFile(*file_, fork_id, file_name));
    return directory_.SyncNames(fork_id);
  }

 private:
  // Also gets the zeros with which archive_write_free pads an incomplete entry.
  static la_ssize_t WriteBlock(archive* /*archive*/, void* context, const void* data,
                               size_t size_bytes) {
    auto& writer = *static_cast<ArchiveWriter*>(context);
    if (!writer.write_status_.ok()) return -1;
    writer.write_status_ = writer.directory_.WriteWithinLimit(size_bytes, [&] {
      return WriteFully(writer.file_->GetFd(), {static_cast<const std::byte*>(data), size_bytes});
    });
    return writer.write_status_.ok() ? static_cast<la_ssize_t>(size_bytes) : -1;
  }

  absl::Status CheckResult(int64_t result) const {
    if (!write_status_.ok() || result >= ARCHIVE_WARN) return write_status_;
    return absl::ErrnoToStatus(archive_errno(archive_.get()), archive_error_string(archive_.get()));
  }

  absl::Status CopyContents(int fd, uint64_t size_bytes) {
    std::vector<std::byte> buffer(std::min(size_bytes, kArchiveBufferBytes));
    for (uint64_t offset = 0; offset < size_bytes; offset += buffer.size()) {
      FF_ASSIGN_OR_RETURN(const size_t read_bytes, ReadFullyAt(fd, offset, buffer));
      FF_RETURN_IF_ERROR(
          CheckResult(archive_write_data(archive_.get(), buffer.data(), read_bytes)));
    }
    return absl::OkStatus();
  }

  const DataDirectory& directory_;
  std::optional<TemporaryFile> file_;
  absl::Status write_status_;
  const std::unique_ptr<archive, decltype(&archive_write_free)> archive_{archive_write_new(),
                                                                         archive_write_free};
};

// The open of a database copies it, and each write sets the copy's modification time.
bool IsPartOfUnchangedDatabase(const PrivateLayers::Entry& entry) {
  const std::string name = GetDatabasePath(entry.name);
  const bool is_database = name == entry.name;
  if (!IsSqliteDatabase(entry.directory_fd, name)) return false;
  if (entry.name.ends_with("-shm") || (!is_database && entry.status.st_size == 0)) return true;
  const absl::StatusOr<UniqueFd> file =
      OpenWithoutLinks(entry.layer.lower_directory.Get(),
                       RebasePath(entry.path, entry.layer.view_path, "/"), O_PATH | O_NOFOLLOW);
  struct stat original {};
  return file.ok() && fstat(file->Get(), &original) == 0 &&
         original.st_size == entry.status.st_size &&
         ToNanoseconds(original.st_mtim) == ToNanoseconds(entry.status.st_mtim);
}

}  // namespace

bool IsWrittenFile(const PrivateLayers::Entry& entry) {
  return (S_ISREG(entry.status.st_mode) || S_ISLNK(entry.status.st_mode)) &&
         !IsNonOutputPath(entry.path) && !IsPartOfUnchangedDatabase(entry);
}

absl::StatusOr<std::string> ArchiveWrittenFiles(const PrivateLayers& layers,
                                                const DataDirectory& directory,
                                                const std::string& fork_id, uint32_t clone_id,
                                                uint32_t attempt) {
  ArchiveWriter writer(directory);
  std::string first_path;
  size_t file_count = 0;
  FF_RETURN_IF_ERROR(layers.VisitEntries([&](const PrivateLayers::Entry& entry) {
    if (!IsWrittenFile(entry)) return absl::OkStatus();
    if (file_count++ == 0) first_path = entry.path;
    return AddContext(writer.AddEntry(entry), absl::CHexEscape(entry.path));
  }));
  if (file_count == 0) return "";
  FF_RETURN_IF_ERROR(writer.PublishArchive(fork_id, GetArchiveFileName(clone_id, attempt)));
  return absl::StrFormat(
      "[flockfork: the clone has written %d file%s on file systems that its host does not share, "
      "such as %s; get "
      "a tar archive with `flockfork logs %s %d --files --attempt %d`]\n",
      file_count, file_count == 1 ? "" : "s", absl::CHexEscape(first_path), fork_id, clone_id,
      attempt);
}

std::string FindWrittenFile(const PrivateLayers& layers) {
  std::string path;
  const auto stop_at_file = [&path](const PrivateLayers::Entry& entry) {
    if (!IsWrittenFile(entry)) return absl::OkStatus();
    path = entry.path;
    return absl::CancelledError();
  };
  layers.VisitEntries(stop_at_file).IgnoreError();
  return path;
}

void RecordLayerOwner(const PrivateLayers& layers, const std::string& fork_id, uint32_t clone_id,
                      uint32_t attempt) {
  layers.RecordOwner(absl::StrFormat("%s %d %d", fork_id, clone_id, attempt));
}

void RecoverWrittenFiles(const std::filesystem::path& layer_directory,
                         const DataDirectory& directory) {
  PrivateLayers layers(layer_directory);
  std::istringstream owner(layers.AdoptDirectory());
  std::string fork_id;
  uint32_t clone_id = 0;
  uint32_t attempt = 0;
  if (!(owner >> fork_id >> clone_id >> attempt)) return;
  const absl::StatusOr<std::filesystem::path> fork_path = directory.GetForkPath(fork_id);
  // The daemon can have ended while it was deleting the layers of a complete archive.
  if (!fork_path.ok() || directory.OpenFile(fork_id, GetArchiveFileName(clone_id, attempt)).ok()) {
    return;
  }
  const auto line = ArchiveWrittenFiles(layers, directory, fork_id, clone_id, attempt);
  if (line.ok() && line->empty()) return;
  // The mode "in" keeps it from creating the log.
  std::ofstream(*fork_path / GetLogFileName(clone_id, attempt), std::ios::in | std::ios::ate)
      << "[flockfork: the attempt has ended with its daemon, so its files may be incomplete]\n"
      << (line.ok() ? *line : absl::StrCat("[flockfork: ", line.status().message(), "]\n"));
}

}  // namespace flockfork
