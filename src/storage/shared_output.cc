#include "storage/shared_output.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/text_file.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "output/file_identity.h"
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
constexpr int kMaxRemovalAttempts = 3;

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

// Keeps new writers out. Returns whether all earlier ones have finished. A file system without
// locks relies on every attempt of a part having equal bytes.
bool RevokeLease(const std::string& path) {
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  if (!fd.IsValid()) return false;
  const TimePoint deadline = Clock::now() + kWriterTimeout;
  while (!LockFile(fd.Get(), F_WRLCK) && (errno == EAGAIN || errno == EACCES)) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return true;
}

void RecordIdentity(const std::string& path, proto::Destination& destination) {
  const auto [inode, birth_time_ns] = ReadFileIdentity(path);
  destination.mutable_shared_file()->set_inode(inode);
  destination.mutable_shared_file()->set_birth_time_ns(birth_time_ns);
}

class SharedOutput final : public DestinationStorage {
 public:
  explicit SharedOutput(const proto::Destination& destination)
      : name_(destination.name()),
        epoch_(destination.epoch()),
        file_(destination.shared_file()),
        directory_(file_.staging_directory().path()) {}

  absl::Status CreateFiles(proto::Destination& destination) const {
    struct stat status {};
    if (!CreateFile(GetPath("data"), "") || !CreateLease() ||
        stat(GetPath("data").c_str(), &status) != 0) {
      return MakeWriteError();
    }
    RecordIdentity(GetPath("data"), destination);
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
    const bool is_revoked = !LockFile(lease.Get(), F_RDLCK) && (errno == EAGAIN || errno == EACCES);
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
    if (access(GetPath("data").c_str(), F_OK) != 0) {
      return errno == ENOENT ? MakeFenceError() : MakeWriteError();
    }
    FF_RETURN_IF_ERROR(FenceWriters());
    FF_RETURN_IF_ERROR(FinishDataFile(parts));
    const std::string index_path = GetPath("index") + index.suffix;
    if (!index.suffix.empty() && !CreateFile(index_path, index.content)) return MakeWriteError();
    std::vector<std::string> old_index_paths = ListIndexPaths(file_.real_path());
    std::ranges::move(ListIndexPaths(file_.given_path()), std::back_inserter(old_index_paths));
    FF_RETURN_IF_ERROR(ReplaceFile(GetPath("data"), file_.real_path(), old_index_paths));
    if (!index.suffix.empty()) FF_RETURN_IF_ERROR(PublishIndex(index_path));
    RemoveDirectory().IgnoreError();
    return absl::OkStatus();
  }

  absl::Status DeleteParts() const override {
    for (const StagedFile& file : ListFiles("data")) {
      if (file.epoch > epoch_) return absl::OkStatus();
      // A failure can mean that a successor has just renamed it.
      if (unlink(file.path.c_str()) != 0 && errno == ENOENT && epoch_ != UINT64_MAX) {
        return absl::OkStatus();
      }
    }
    return RemoveDirectory();
  }

  absl::Status TransferParts(proto::Destination& successor) const override {
    FF_RETURN_IF_ERROR(CheckSharedMount(file_.staging_directory()));
    const SharedOutput output(successor);
    const std::vector<StagedFile> files = ListFiles("data");
    if (files.empty()) return FinishInterruptedCommit();
    const StagedFile& file = *std::ranges::max_element(files, {}, &StagedFile::epoch);
    if (file.epoch > successor.epoch()) return MakeFenceError();
    if (rename(file.path.c_str(), output.GetPath("data").c_str()) != 0) return MakeWriteError();
    FF_RETURN_IF_ERROR(output.FenceWriters());
    if (!output.CreateLease()) return MakeWriteError();
    RecordIdentity(output.GetPath("data"), successor);
    return absl::OkStatus();
  }

 private:
  struct StagedFile {
    std::filesystem::path path;
    uint64_t epoch = 0;
  };

  std::string GetPath(const char* kind) const {
    return absl::StrCat(directory_, "/", kind, ".", epoch_);
  }

  std::vector<StagedFile> ListFiles(const std::string& kind) const {
    std::vector<StagedFile> files;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
         entry.increment(error)) {
      const std::vector<std::string> words = absl::StrSplit(entry->path().filename().native(), '.');
      StagedFile file{entry->path()};
      if (words.size() > 1 && words[0] == kind && absl::SimpleAtoi(words[1], &file.epoch)) {
        files.push_back(std::move(file));
      }
    }
    return files;
  }

  absl::Status MakeWriteError() const {
    const int error_number = errno;
    return MakeFileError(error_number, "cannot write output " + name_);
  }

  absl::Status MakeFenceError() const {
    return absl::AbortedError(absl::StrFormat(
        "the staging file of output %s has been published, deleted or taken over", name_));
  }

  bool CreateLease() const { return CreateFile(GetPath("lease"), "\n"); }

  // Afterwards no writer has a descriptor of data.EPOCH. A paused one keeps the replaced file.
  absl::Status FenceWriters() const {
    std::vector<StagedFile> leases = ListFiles("lease");
    std::erase_if(leases, [this](const StagedFile& lease) { return lease.epoch > epoch_; });
    bool has_writer = false;
    for (const StagedFile& lease : leases) has_writer |= !RevokeLease(lease.path);
    // The unlink fails if a successor has taken the file meanwhile.
    if (has_writer &&
        (!CopyFile(GetPath("data"), GetPath("copy")) || unlink(GetPath("data").c_str()) != 0 ||
         rename(GetPath("copy").c_str(), GetPath("data").c_str()) != 0)) {
      return errno == ENOENT ? MakeFenceError() : MakeWriteError();
    }
    for (const StagedFile& lease : leases) {
      if (lease.epoch < epoch_) unlink(lease.path.c_str());
    }
    return absl::OkStatus();
  }

  absl::Status FinishDataFile(std::span<const proto::PartReceipt> parts) const {
    const UniqueFd fd(open(GetPath("data").c_str(), O_WRONLY | O_CLOEXEC));
    struct statx status {};
    // The reply to fsync refreshes the size that a FUSE client has cached outside the kernel.
    if (!fd.IsValid() || fsync(fd.Get()) != 0 ||
        statx(fd.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) {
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
    return fsync(fd.Get()) == 0 ? absl::OkStatus() : MakeWriteError();
  }

  absl::Status PublishIndex(const std::filesystem::path& staged_path) const {
    const std::string path = file_.given_path() + staged_path.extension().native();
    if (std::error_code error; !std::filesystem::is_symlink(file_.given_path(), error)) {
      return ReplaceFile(staged_path, path, {});
    }
    // The link can be on another file system.
    FF_ASSIGN_OR_RETURN(const std::string content, ReadTextFile(staged_path, SSIZE_MAX));
    FF_ASSIGN_OR_RETURN(OutputFile index, OutputFile::CreateNew(path));
    return index.CommitContent(content);
  }

  absl::Status FinishInterruptedCommit() const {
    const bool is_published =
        ReadFileIdentity(file_.real_path()) == std::pair(file_.inode(), file_.birth_time_ns());
    if (const std::vector<StagedFile> files = ListFiles("index"); is_published && !files.empty()) {
      FF_RETURN_IF_ERROR(PublishIndex(std::ranges::max(files, {}, &StagedFile::epoch).path));
    }
    RemoveDirectory().IgnoreError();
    return is_published ? absl::AlreadyExistsError("output " + name_ + " is published")
                        : absl::DataLossError("the staging file of output " + name_ + " is lost");
  }

  // NFS and FUSE give a deleted file that is still open a hidden name, which keeps the directory.
  absl::Status RemoveDirectory() const {
    std::error_code error;
    for (int attempt = 0; attempt < kMaxRemovalAttempts; ++attempt) {
      std::filesystem::remove_all(directory_, error);
      if (!error) return absl::OkStatus();
    }
    return MakeFileError(error.value(), "cannot delete the staging directory " + directory_);
  }

  const std::string& name_;
  const uint64_t epoch_;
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
  file.set_given_path(std::filesystem::absolute(destination.name(), error));
  const std::string index_directory = std::filesystem::path(file.given_path()).parent_path();
  if (destination.has_index() && access(index_directory.c_str(), W_OK) != 0) {
    return MakeErrnoError("cannot create the index of output %s in the directory %s",
                          destination.name(), index_directory);
  }
  // The file that the output replaces may be private. The directory passes on its parent's default
  // ACL and set-group-ID bit.
  if (mkdir(directory.c_str(), S_IRWXU) != 0) {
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

std::unique_ptr<DestinationStorage> OpenSharedOutput(const proto::Destination& destination) {
  return std::make_unique<SharedOutput>(destination);
}

}  // namespace flockfork
