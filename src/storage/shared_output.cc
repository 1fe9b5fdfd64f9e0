#include "storage/shared_output.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/text_file.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "output/file_identity.h"
#include "output/index_publication.h"
#include "output/output_file.h"
#include "output/output_path.h"
#include "storage/shared_path.h"

namespace flockfork {
namespace {

// Above any page size. Lustre and GPFS report their stripe or block in st_blksize.
constexpr uint64_t kMinAlignmentBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxAlignmentBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxPartBytes = uint64_t{4} << 30;
// How long a fence waits for unfinished writes before it copies the file.
constexpr Duration kWriterTimeout = 2s;
constexpr Duration kLockPollInterval = 5ms;
constexpr std::string_view kIndexMarkerPrefix = "renamed-index-";
constexpr int kMaxRemovalAttempts = 3;
constexpr int kMaxRestoreAttempts = 16;  // Exceeds the number of a file's indexes.

bool LockFile(int fd, int16_t type) {
  struct flock lock {
    .l_type = type
  };
  return fcntl(fd, F_OFD_SETLK, &lock) == 0;
}

// These three set errno on failure, which tells a full disk from a fault of this host.
bool WriteDurably(int fd, uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(pwrite(fd, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (byte_count < 0) return false;
    bytes.remove_prefix(byte_count);
    offset += byte_count;
  }
  return fsync(fd) == 0;
}

bool CreateFile(const std::string& path, std::string_view content) {
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, DEFFILEMODE));
  return fd.IsValid() && WriteDurably(fd.Get(), 0, content);
}

bool CopyFile(const std::string& path, const std::string& copy_path) {
  if (std::error_code error; !std::filesystem::copy_file(
          path, copy_path, std::filesystem::copy_options::overwrite_existing, error)) {
    errno = error.value();
    return false;
  }
  const UniqueFd fd(open(copy_path.c_str(), O_WRONLY | O_CLOEXEC));
  return fd.IsValid() && fsync(fd.Get()) == 0;
}

// Repeats `attempt` while it fails, until `deadline`.
bool RetryUntil(TimePoint deadline, absl::FunctionRef<bool()> attempt) {
  while (!attempt()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return true;
}

class SharedOutput final : public DestinationStorage {
 public:
  explicit SharedOutput(const proto::Destination& destination)
      : name_(destination.name()),
        epoch_(destination.epoch()),
        has_index_(destination.has_index()),
        file_(destination.shared_file()),
        directory_(file_.staging_directory().path()) {}

  absl::Status CreateFiles(proto::Destination& destination) const {
    struct stat status {};
    if (!CreateFile(GetPath("data"), "") || !CreatePrivateDirectory(GetPath("writers")) ||
        !CreateFile(GetPath("lease"), "\n") || stat(GetPath("data").c_str(), &status) != 0) {
      return MakeWriteError();
    }
    FF_RETURN_IF_ERROR(RecordIdentity(destination, /*is_complete=*/false));
    destination.set_part_alignment_bytes(
        std::clamp<uint64_t>(status.st_blksize, kMinAlignmentBytes, kMaxAlignmentBytes));
    if (access(file_.real_path().c_str(), F_OK) != 0) return absl::OkStatus();
    const UniqueFd probe(open(GetPath("probe").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    return probe.IsValid() ? CopyMetadata(file_.real_path(), probe.Get()) : MakeWriteError();
  }

  absl::StatusOr<std::string> WritePart(uint32_t /*part_index*/, uint64_t offset,
                                        std::string_view bytes) const override {
    FF_RETURN_IF_ERROR(CheckSharedMount(file_.staging_directory()));
    // The directory's name is random, so only the submitter's file system has it.
    const UniqueFd lease(open(GetPath("lease").c_str(), O_RDONLY | O_CLOEXEC));
    if (!lease.IsValid()) return MakeWriteError();
    const bool has_lock = LockFile(lease.Get(), F_RDLCK);
    const bool is_revoked = !has_lock && (errno == EAGAIN || errno == EACCES);
    // With `nolock` or `localflock`, a lock succeeds but stays within its host.
    const bool needs_marker = !has_lock || !HasControllerMount();
    const std::string marker_path = GetPath("writers") + "/" + GenerateHiddenName();
    if (needs_marker && !UniqueFd(creat(marker_path.c_str(), 0600)).IsValid()) {
      return MakeWriteError();
    }
    const absl::Cleanup remove_marker = [&] {
      if (needs_marker) unlink(marker_path.c_str());
    };
    struct statx status {};
    if (statx(lease.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) {
      return MakeWriteError();
    }
    if (is_revoked || status.stx_size == 0) return MakeFenceError();
    const UniqueFd fd(open(GetPath("data").c_str(), O_WRONLY | O_CLOEXEC));
    if (!fd.IsValid() || !WriteDurably(fd.Get(), offset, bytes)) return MakeWriteError();
    posix_fadvise(fd.Get(), static_cast<off_t>(offset), std::ssize(bytes), POSIX_FADV_DONTNEED);
    return "";
  }

  absl::Status CommitParts(std::span<const proto::PartReceipt> parts,
                           const OutputIndex& index) const override {
    FF_RETURN_IF_ERROR(FenceWriters());
    FF_ASSIGN_OR_RETURN(const struct statx status, FinishDataFile(parts));
    const std::string index_path = GetPath("index") + index.suffix;
    if (!index.suffix.empty() &&
        (!CreateFile(index_path, index.content) || !SynchronizeDirectory(directory_))) {
      return MakeWriteError();
    }
    std::vector<std::string> old_index_paths = ListIndexPaths(file_.real_path());
    if (file_.given_path() != file_.real_path()) {
      std::ranges::move(ListIndexPaths(file_.given_path()), std::back_inserter(old_index_paths));
    }
    // In there, a successor finds the indexes, and a replaced controller can move none.
    const std::string backup_directory =
        GetBackupDirectory(ReadFileIdentity(file_.real_path()).first);
    if (!CreatePrivateDirectory(backup_directory)) return MakeWriteError();
    const bool may_be_copy = MayRenameCopyFiles(directory_);
    FF_RETURN_IF_ERROR(
        ReplaceFile(GetPath("data"), file_.real_path(), old_index_paths, backup_directory));
    const PublishedOutput output = InspectRenamedOutput(file_.real_path(), status, may_be_copy);
    if (!index.suffix.empty()) FF_RETURN_IF_ERROR(PublishIndex(index_path, output));
    FF_RETURN_IF_ERROR(RemoveOtherIndexes(index.suffix, output));
    RemoveDirectory().IgnoreError();
    return absl::OkStatus();
  }

  absl::Status DeleteParts() const override { return FenceParts().status(); }

  absl::StatusOr<bool> FenceParts() const override {
    FF_RETURN_IF_ERROR(CheckSharedMount(file_.staging_directory()));
    bool is_unpublished = false;
    // A copy can take the name of the data between the first two.
    for (const char* kind : {"data", "copy", "data"}) {
      const bool is_deleted = unlink(GetPath(kind).c_str()) == 0;
      if (!is_deleted && errno != ENOENT) return MakeRemovalError(errno);
      is_unpublished |= is_deleted;
    }
    const absl::StatusOr<struct statx> output = ReadCurrentStatus(file_.real_path());
    if (!output.ok() && !absl::IsNotFound(output.status())) {
      return absl::UnavailableError(output.status().message());
    }
    const bool is_published = !is_unpublished && output.ok() && IsStagedFile(*output);
    if (is_published) {
      FF_RETURN_IF_ERROR(FinishInterruptedCommit({file_.real_path(), *output}));
      RemoveDirectory().IgnoreError();
      return true;
    }
    if (output.ok()) {
      FF_RETURN_IF_ERROR(WithdrawOwnIndex());
      FF_RETURN_IF_ERROR(RestoreOldIndexes(output->stx_ino));
    }
    FF_RETURN_IF_ERROR(RemoveDirectory());
    return false;
  }

  absl::Status SealFile(proto::Destination& destination) const {
    FF_RETURN_IF_ERROR(FenceWriters());
    FF_RETURN_IF_ERROR(OpenDataFile().status());
    return RecordIdentity(destination, /*is_complete=*/true);
  }

  std::string GetPath(const char* kind) const {
    return absl::StrCat(directory_, "/", kind, ".", epoch_);
  }

 private:
  std::string GetBackupDirectory(uint64_t earlier_inode) const {
    return absl::StrCat(directory_, "/old-", earlier_inode);
  }

  absl::Status MakeWriteError() const {
    const int error_number = errno;
    return MakeFileError(error_number, "cannot write output " + name_);
  }

  absl::Status MakeRemovalError(int error_number) const {
    return MakeFileError(error_number, "cannot delete the staging directory " + directory_);
  }

  absl::Status MakeFenceError() const {
    return absl::AbortedError(absl::StrFormat(
        "the staging file of output %s has been published, deleted or taken over", name_));
  }

  absl::Status MakeCommitError() const {
    return errno == ENOENT ? MakeFenceError() : MakeWriteError();
  }

  bool HasControllerMount() const {
    const proto::SharedPath& recorded = file_.staging_directory();
    const absl::StatusOr<proto::SharedPath> own = DescribeSharedPath(directory_);
    return own.ok() && own->boot_id() == recorded.boot_id() && own->device() == recorded.device();
  }

  absl::Status RecordIdentity(proto::Destination& destination, bool is_complete) const {
    const absl::StatusOr<struct statx> status = ReadCurrentStatus(GetPath("data"));
    if (absl::IsNotFound(status.status())) return MakeFenceError();
    if (!status.ok()) return absl::UnavailableError(status.status().message());
    proto::Destination::SharedFile& file = *destination.mutable_shared_file();
    file.set_inode(GetFileIdentity(*status).first);
    file.set_birth_time_ns(GetFileIdentity(*status).second);
    // After a fence, a later job's file can get the inode.
    if (is_complete && file.birth_time_ns() == 0) {
      file.set_modification_time_ns(ToNanoseconds(status->stx_mtime));
    }
    return absl::OkStatus();
  }

  bool IsStagedFile(const struct statx& status) const {
    return GetFileIdentity(status) == FileIdentity(file_.inode(), file_.birth_time_ns()) &&
           (file_.modification_time_ns() == 0 ||
            file_.modification_time_ns() == ToNanoseconds(status.stx_mtime));
  }

  // Afterwards no writer has a descriptor of data.EPOCH. A paused one keeps the replaced file.
  absl::Status FenceWriters() const {
    UniqueFd lease(open(GetPath("lease").c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
    if (!lease.IsValid()) return errno == ENOENT ? absl::OkStatus() : MakeWriteError();
    const TimePoint deadline = Clock::now() + kWriterTimeout;
    const bool has_lock_holder = !RetryUntil(deadline, [&] {
      return LockFile(lease.Get(), F_WRLCK) || (errno != EAGAIN && errno != EACCES);
    });
    // The server decides this, and no marker can follow.
    const bool has_marker = !RetryUntil(
        deadline, [this] { return rmdir(GetPath("writers").c_str()) == 0 || errno == ENOENT; });
    lease.Reset();
    if (has_lock_holder || has_marker) {
      const absl::Status status = ReplaceByCopy();
      // The marker can be that of a dead host. A late write repeats the bytes that are there.
      if (has_lock_holder || !absl::IsResourceExhausted(status)) FF_RETURN_IF_ERROR(status);
    }
    return unlink(GetPath("lease").c_str()) == 0 ? absl::OkStatus() : MakeCommitError();
  }

  absl::Status ReplaceByCopy() const {
    // The unlink fails after a fence.
    if (!CopyFile(GetPath("data"), GetPath("copy")) || unlink(GetPath("data").c_str()) != 0) {
      const absl::Status error = MakeCommitError();
      unlink(GetPath("copy").c_str());
      return error;
    }
    return rename(GetPath("copy").c_str(), GetPath("data").c_str()) == 0 ? absl::OkStatus()
                                                                         : MakeCommitError();
  }

  absl::StatusOr<UniqueFd> OpenDataFile() const {
    UniqueFd fd(open(GetPath("data").c_str(), O_WRONLY | O_CLOEXEC));
    // The reply to fsync refreshes the attributes that a FUSE client has cached outside the kernel.
    if (!fd.IsValid() || fsync(fd.Get()) != 0) return MakeCommitError();
    return fd;
  }

  absl::StatusOr<struct statx> FinishDataFile(std::span<const proto::PartReceipt> parts) const {
    FF_ASSIGN_OR_RETURN(const UniqueFd fd, OpenDataFile());
    struct statx status {};
    if (statx(fd.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS | STATX_BTIME,
              &status) != 0) {
      return MakeWriteError();
    }
    uint64_t size_bytes = 0;
    for (const proto::PartReceipt& part : parts) size_bytes += part.size_bytes();
    if (status.stx_size != size_bytes) {
      return absl::DataLossError(
          absl::StrFormat("the staging file of output %s has %d bytes instead of %d", name_,
                          status.stx_size, size_bytes));
    }
    // A file that has changed since the check in CreateFiles is still replaced.
    CopyMetadata(file_.real_path(), fd.Get()).IgnoreError();
    if (fsync(fd.Get()) != 0) return MakeWriteError();
    return status;
  }

  absl::Status PublishIndex(const std::filesystem::path& staged_path,
                            const PublishedOutput& output) const {
    const std::string path = file_.given_path() + staged_path.extension().native();
    if (file_.given_path() == file_.real_path()) return RenameIndex(staged_path, path, output);
    // The link can be on another file system. A successor deletes the temporary file after it has
    // deleted the staged one.
    FF_ASSIGN_OR_RETURN(OutputFile index, OutputFile::CreateNew(path));
    const absl::Cleanup discard_index = [&index] { index.Discard(); };
    FF_ASSIGN_OR_RETURN(const std::string content, ReadTextFile(staged_path, SSIZE_MAX));
    FF_RETURN_IF_ERROR(index.Write(content));
    FF_ASSIGN_OR_RETURN(const PendingRename rename, index.StageCommit());
    return RenameIndex(rename.temporary_path, rename.path, output);
  }

  absl::Status RenameIndex(const std::filesystem::path& staged_path,
                           const std::filesystem::path& path, const PublishedOutput& output) const {
    FF_ASSIGN_OR_RETURN(const struct statx status, ReadCurrentStatus(staged_path));
    const std::string marker_path =
        absl::StrCat(directory_, "/", std::string(kIndexMarkerPrefix), FormatIndexVersion(status),
                     path.extension().native());
    // The output is published, so a full disk must not withhold its index.
    if (CreateFile(marker_path, "")) SynchronizeDirectory(directory_);
    return PublishIndexFile(staged_path, path, output);
  }

  // The controller can have ended between the rename of its index and its next check of the output.
  absl::Status WithdrawOwnIndex() const {
    std::error_code error;
    for (const std::filesystem::path& path : ListEntries(directory_, error)) {
      const std::string name = path.stem();
      if (!name.starts_with(kIndexMarkerPrefix)) continue;
      const std::string suffix = path.extension();
      unlink((GetPath("index") + suffix).c_str());  // So that no rename follows the check.
      FF_RETURN_IF_ERROR(
          WithdrawIndex(file_.given_path() + suffix, name.substr(kIndexMarkerPrefix.size())));
    }
    return absl::OkStatus();
  }

  // A concurrent job can have published one since ReplaceFile has looked.
  absl::Status RemoveOtherIndexes(const std::string& own_suffix,
                                  const PublishedOutput& output) const {
    for (const char* suffix : kOutputIndexSuffixes) {
      if (suffix == own_suffix) continue;
      FF_RETURN_IF_ERROR(RemoveEarlierIndex(file_.given_path() + suffix, output));
    }
    return absl::OkStatus();
  }

  absl::Status FinishInterruptedCommit(const PublishedOutput& output) const {
    std::error_code error;
    const std::vector<std::filesystem::path> paths = ListEntries(directory_, error);
    std::string own_suffix;
    for (const std::filesystem::path& path : paths) {
      const bool is_index = path.filename().native().starts_with("index.");
      if (is_index || path.filename().native().starts_with(kIndexMarkerPrefix))
        own_suffix = path.extension();
      if (!is_index) continue;
      const absl::Status status = PublishIndex(path, output);
      // Otherwise the controller has published it meanwhile.
      if (!status.ok() && !absl::IsNotFound(ReadCurrentStatus(path).status())) return status;
    }
    // Otherwise the controller has done so, and has begun to delete the directory.
    if (has_index_ ? !own_suffix.empty() : !paths.empty()) {
      FF_RETURN_IF_ERROR(RemoveOtherIndexes(own_suffix, output));
    }
    if (error) errno = error.value();
    return !error && SynchronizeDirectory(GetParentDirectory()) ? absl::OkStatus()
                                                                : MakeWriteError();
  }

  // The controller can move further indexes until the directory is gone.
  absl::Status RestoreOldIndexes(uint64_t earlier_inode) const {
    const std::string backup_directory = GetBackupDirectory(earlier_inode);
    for (int attempt = 1; rmdir(backup_directory.c_str()) != 0 && errno != ENOENT; ++attempt) {
      if (attempt > kMaxRestoreAttempts) return MakeRemovalError(errno);
      std::error_code error;
      for (const std::filesystem::path& path : ListEntries(backup_directory, error)) {
        std::filesystem::rename(path, GetParentDirectory() / path.filename(), error);
      }
    }
    return absl::OkStatus();
  }

  std::filesystem::path GetParentDirectory() const {
    return std::filesystem::path(directory_).parent_path();
  }

  // NFS and FUSE give a deleted file that is still open a hidden name, which keeps the directory.
  absl::Status RemoveDirectory() const {
    std::error_code error;
    for (int attempt = 0; attempt < kMaxRemovalAttempts; ++attempt) {
      std::filesystem::remove_all(directory_, error);
      if (!error) break;
    }
    if (error) return MakeRemovalError(error.value());
    return SynchronizeDirectory(GetParentDirectory()) ? absl::OkStatus() : MakeRemovalError(errno);
  }

  const std::string& name_;
  const uint64_t epoch_;
  const bool has_index_;
  const proto::Destination::SharedFile& file_;
  const std::string& directory_;
};

}  // namespace

absl::Status BeginSharedOutput(proto::Destination& destination) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path real_path, ResolveOutputPath(destination.name()));
  const std::string directory = real_path.parent_path() / GenerateHiddenName();
  proto::Destination::SharedFile& file = *destination.mutable_shared_file();
  FF_ASSIGN_OR_RETURN(*file.mutable_staging_directory(), DescribeSharedPath(directory));
  file.set_real_path(real_path);
  std::error_code error;
  const std::filesystem::path given_path = std::filesystem::absolute(destination.name(), error);
  // Another host can resolve a link in the path to a directory of its own.
  const std::string index_directory = canonical(given_path.parent_path(), error);
  file.set_given_path(index_directory / given_path.filename());
  if (destination.has_index() && access(index_directory.c_str(), W_OK) != 0) {
    return MakeErrnoError("cannot create the index of output %s in the directory %s",
                          destination.name(), index_directory);
  }
  if (const std::string index_path =
          file.given_path() +
          (absl::EndsWithIgnoreCase(destination.name(), ".bam") ? ".bai" : ".crai");
      destination.has_index() && access(index_path.c_str(), F_OK) != 0 && errno == ENAMETOOLONG) {
    return MakeErrnoError("cannot create the index of output %s", destination.name());
  }
  // The file that the output replaces may be private. The directory passes on its parent's default
  // ACL and set-group-ID bit.
  if (!CreatePrivateDirectory(directory)) {
    return MakeErrnoError("cannot create output %s in the directory %s", destination.name(),
                          real_path.parent_path().string());
  }
  if (absl::Status status = SharedOutput(destination).CreateFiles(destination); !status.ok()) {
    std::filesystem::remove_all(directory, error);
    return status;
  }
  destination.set_min_part_bytes(destination.part_alignment_bytes());
  destination.set_max_part_bytes(kMaxPartBytes);
  destination.set_max_part_count(UINT32_MAX);
  return absl::OkStatus();
}

std::string GetStagedDataPath(const proto::Destination& destination) {
  return SharedOutput(destination).GetPath("data");
}

absl::Status SealSharedOutput(proto::Destination& destination) {
  return SharedOutput(destination).SealFile(destination);
}

std::unique_ptr<DestinationStorage> OpenSharedOutput(const proto::Destination& destination) {
  return std::make_unique<SharedOutput>(destination);
}

}  // namespace flockfork
