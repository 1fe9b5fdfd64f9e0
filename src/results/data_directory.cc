#include "results/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <optional>
#include <thread>

#include "base/file_io.h"
#include "base/random.h"
#include "base/text_file.h"
#include "base/time.h"
#include "results/free_space.h"
#include "store/image_catalog.h"
#include "store/schema.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// The highest format of a replica in the directory, which earlier releases would take for corrupt.
constexpr char kFormatVersion[] = "3";
constexpr char kInitialFormatVersion[] = "2";
constexpr char kFormatFileName[] = "format-version";
constexpr char kClusterIdFileName[] = "etcd-cluster-id";
constexpr char kLockFileName[] = "lock";
constexpr char kForksName[] = "forks";
constexpr char kImagesName[] = "images";
constexpr char kTemporaryName[] = "temporary";
constexpr char kQuarantineName[] = "quarantine";
// For the directory, the log and the result of a clone that has been admitted.
constexpr uint64_t kMinFreeInodeCount = 8;
constexpr Duration kLockTimeout = 10s;
constexpr Duration kDescriptorTimeout = 60s;
constexpr size_t kMaxDamageReports = 1024;
// For partly filled blocks, extents and directory entries.
constexpr uint64_t kMetadataBytes = 64 << 10;

// The mark of a confirmed file is that it is read-only.
bool IsConfirmed(const fs::path& path) {
  struct stat file_status {};
  return stat(path.c_str(), &file_status) == 0 && (file_status.st_mode & S_IWUSR) == 0;
}

// Only the daemon's user can enter the directories.
absl::Status CreateDirectory(const fs::path& path) {
  if (mkdir(path.c_str(), 0700) == 0 || errno == EEXIST) return absl::OkStatus();
  return MakeErrnoError("cannot create %s", path.string());
}

absl::Status SyncDirectory(const fs::path& path) {
  UniqueFd directory;
  // A failure would discard a complete replica, whose input cannot be read again.
  for (const TimePoint deadline = Clock::now() + kDescriptorTimeout;;
       std::this_thread::sleep_for(10ms)) {
    directory.Reset(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory.IsValid() || (errno != EMFILE && errno != ENFILE) || Clock::now() >= deadline)
      break;
  }
  if (directory.IsValid() && fsync(directory.Get()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot fsync %s", path.string());
}

absl::Status RenamePath(const fs::path& from, const fs::path& to) {
  if (rename(from.c_str(), to.c_str()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot rename %s to %s", from.string(), to.string());
}

absl::Status DeleteTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error || error == std::errc::no_such_file_or_directory) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), "cannot delete " + path.string());
}

std::optional<std::chrono::seconds> ReadAge(const fs::path& path) {
  std::error_code error;
  const fs::file_time_type write_time = fs::last_write_time(path, error);
  if (error) return std::nullopt;
  return duration_cast<std::chrono::seconds>(fs::file_time_type::clock::now() - write_time);
}

std::vector<DataDirectory::Entry> ListEntries(const fs::path& path) {
  std::vector<DataDirectory::Entry> entries;
  std::error_code error;
  for (fs::directory_iterator next(path, error); next != fs::end(next); next.increment(error)) {
    const std::optional<std::chrono::seconds> age = ReadAge(next->path());
    if (!age.has_value()) continue;  // Deleted meanwhile.
    entries.push_back({next->path().filename(), *age, IsConfirmed(next->path())});
  }
  return entries;
}

// Keeps the directory itself, which a full disk could not create again. Deletes any other file.
absl::Status ClearDirectory(const fs::path& path) {
  std::error_code error;
  if (!is_directory(fs::symlink_status(path, error))) return DeleteTree(path);
  for (fs::directory_iterator next(path, error); next != fs::end(next); next.increment(error)) {
    FF_RETURN_IF_ERROR(DeleteTree(next->path()));
  }
  return absl::ErrnoToStatus(error.value(), "cannot list " + path.string());
}

// A record lock, because child processes do not inherit it. It waits because the processes of the
// previous run can take some time to exit.
absl::StatusOr<UniqueFd> LockDirectory(const fs::path& path) {
  UniqueFd file(open((path / kLockFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.IsValid()) return MakeErrnoError("cannot write to data directory %s", path.string());
  const struct flock lock = {.l_type = F_WRLCK};
  for (const TimePoint deadline = Clock::now() + kLockTimeout; Clock::now() < deadline;) {
    if (fcntl(file.Get(), F_SETLK, &lock) == 0) return file;
    std::this_thread::sleep_for(10ms);
  }
  return absl::AlreadyExistsError("another flockforkd uses data directory " + path.string());
}

std::string ReadMetadataFile(const fs::path& path) {
  return std::string(absl::StripAsciiWhitespace(ReadTextFile(path).value_or("")));
}

bool HaveEqualBytes(const fs::path& first_path, const fs::path& second_path) {
  constexpr size_t kBlockBytes = 1 << 20;
  const UniqueFd first(open(first_path.c_str(), O_RDONLY | O_CLOEXEC));
  const UniqueFd second(open(second_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<std::byte> first_block(kBlockBytes);
  std::vector<std::byte> second_block(kBlockBytes);
  for (uint64_t offset = 0;; offset += kBlockBytes) {
    const absl::StatusOr<size_t> size = ReadFullyAt(first.Get(), offset, first_block);
    if (!size.ok() || ReadFullyAt(second.Get(), offset, second_block) != size ||
        first_block != second_block) {
      return false;
    }
    if (*size < kBlockBytes) return true;
  }
}

}  // namespace

TemporaryFile& TemporaryFile::operator=(TemporaryFile&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(fd_, other.fd_);
  return *this;
}

TemporaryFile::~TemporaryFile() {
  if (fd_.IsValid()) unlink(path_.c_str());
}

absl::StatusOr<std::unique_ptr<DataDirectory>> DataDirectory::Open(const fs::path& path,
                                                                   uint64_t min_free_bytes) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + path.string());
  std::unique_ptr<DataDirectory> directory(new DataDirectory(path, min_free_bytes));
  FF_RETURN_IF_ERROR(directory->InitializeDirectory());
  return directory;
}

absl::Status DataDirectory::InitializeDirectory() {
  lock_.Reset();
  FF_ASSIGN_OR_RETURN(UniqueFd lock, LockDirectory(path_));
  const std::string version = ReadMetadataFile(path_ / kFormatFileName);
  const bool needs_upgrade = version.empty() || version == "1";
  if (!needs_upgrade && version != kInitialFormatVersion && version != kFormatVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "data directory %s has format version %s, but this flockforkd reads version %s; run the "
        "release that wrote it, or choose another data_directory",
        path_.string(), version, kFormatVersion));
  }
  std::error_code error;
  if (version.empty() && !fs::exists(path_ / kForksName, error) &&
      fs::exists(path_ / kTemporaryName, error) && !fs::is_empty(path_ / kTemporaryName, error)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s has files that flockforkd did not create and would delete; move them, or choose "
        "another data_directory",
        (path_ / kTemporaryName).string()));
  }
  // Later, other threads may be using the files.
  if (!was_initialized_) FF_RETURN_IF_ERROR(ClearDirectory(path_ / kTemporaryName));
  has_current_version_ = false;
  FF_RETURN_IF_ERROR(CreateDirectory(path_ / kForksName));
  FF_RETURN_IF_ERROR(CreateDirectory(path_ / kTemporaryName));
  if (needs_upgrade) {
    // The initial version could overwrite that of a concurrent RaiseFormatVersion.
    FF_RETURN_IF_ERROR(WriteMetadataFile(
        kFormatFileName, was_initialized_ ? kFormatVersion : kInitialFormatVersion));
    FF_RETURN_IF_ERROR(SyncDirectory(path_ / ".."));
  }
  has_current_version_ = version == kFormatVersion;
  lock_ = std::move(lock);
  was_initialized_ = true;
  return absl::OkStatus();
}

bool DataDirectory::IsReplaced(Duration timeout) {
  probe_deadline_ = Clock::now() + timeout;
  const absl::Cleanup end_probe = [this] { probe_deadline_ = TimePoint::max(); };
  struct stat current {};
  if (stat((path_ / kLockFileName).c_str(), &current) != 0) {
    return errno == ENOENT && access(path_.c_str(), W_OK) == 0;
  }
  struct stat locked {};
  return fstat(lock_.Get(), &locked) != 0 || locked.st_dev != current.st_dev ||
         locked.st_ino != current.st_ino;
}

// After the first call this overwrites a block in place, so it waits for no other file's data.
void DataDirectory::ProbeDisk(Duration timeout) {
  probe_deadline_ = Clock::now() + timeout;
  if (pwrite(lock_.Get(), "\n", 1, 0) == 1) fdatasync(lock_.Get());
  probe_deadline_ = TimePoint::max();
}

absl::Status DataDirectory::RaiseFormatVersion() const {
  if (!has_current_version_) FF_RETURN_IF_ERROR(WriteMetadataFile(kFormatFileName, kFormatVersion));
  has_current_version_ = true;
  return absl::OkStatus();
}

bool DataDirectory::IsAccessible() const {
  return !ReadMetadataFile(path_ / kFormatFileName).empty();
}

absl::Status DataDirectory::CheckDiskSpace(uint64_t size_bytes) const {
  // Read first, so that a write that ends during this call is counted at least once.
  const uint64_t needed_bytes = pending_write_bytes_ + size_bytes + kMetadataBytes;
  FF_ASSIGN_OR_RETURN(const uint64_t free_bytes, ReadFreeBytes(path_));
  // Btrfs has no limit on inodes, and reports 0 for both counts.
  if (struct statvfs usage{}; statvfs(path_.c_str(), &usage) == 0 && usage.f_files > 0 &&
                              usage.f_favail < kMinFreeInodeCount) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "No space left on device: the disk of %s has %d free inodes; remove old forks",
        path_.string(), usage.f_favail));
  }
  if (free_bytes >= needed_bytes && free_bytes - needed_bytes >= min_free_bytes_) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      absl::StrFormat("No space left on device: the disk of %s has %d MiB free, and "
                      "min_free_disk_mib is %d; collect results and remove old forks",
                      path_.string(), free_bytes >> 20, min_free_bytes_ >> 20));
}

fs::path DataDirectory::GetTemporaryDirectory() const { return path_ / kTemporaryName; }

uint64_t DataDirectory::GetAvailableBytes() const {
  const uint64_t needed_bytes = pending_write_bytes_ + kMetadataBytes + min_free_bytes_;
  const uint64_t free_bytes = ReadFreeBytes(path_).value_or(0);
  return free_bytes - std::min(free_bytes, needed_bytes);
}

absl::Status DataDirectory::WriteWithinLimit(uint64_t size_bytes,
                                             absl::FunctionRef<absl::Status()> write) const {
  pending_write_bytes_ += size_bytes;
  absl::Status status = CheckDiskSpace(/*size_bytes=*/0);
  if (status.ok()) status = write();
  pending_write_bytes_ -= size_bytes;
  return status;
}

absl::StatusOr<TemporaryFile> DataDirectory::CreateFile() const {
  fs::path path = path_ / kTemporaryName / absl::StrFormat("%016x", GenerateRandom<uint64_t>());
  UniqueFd fd(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!fd.IsValid()) return MakeErrnoError("cannot create %s", path.string());
  return TemporaryFile(std::move(path), std::move(fd));
}

absl::Status DataDirectory::PublishFile(const TemporaryFile& file, const std::string& fork_id,
                                        const std::string& file_name) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  if (IsImageId(fork_id)) FF_RETURN_IF_ERROR(CreateDirectory(fork_path.parent_path()));
  FF_RETURN_IF_ERROR(CreateDirectory(fork_path));
  const absl::MutexLock lock(&confirmation_mutex_);
  CancelDeletions({fork_id, file_name});
  if (IsConfirmed(fork_path / file_name) &&
      (fchmod(file.GetFd(), S_IRUSR) != 0 || fsync(file.GetFd()) != 0)) {
    return MakeErrnoError("cannot make %s read-only", file.GetPath().string());
  }
  return RenamePath(file.GetPath(), fork_path / file_name);
}

absl::Status DataDirectory::ConfirmFile(const std::string& fork_id,
                                        const std::string& file_name) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  absl::ReleasableMutexLock lock(&confirmation_mutex_);
  CancelDeletions({fork_id, file_name});
  if (IsConfirmed(fork_path / file_name)) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const UniqueFd file, OpenFile(fork_id, file_name));
  if (fchmod(file.Get(), S_IRUSR) != 0) return MakeErrnoError("cannot chmod %s", file_name);
  lock.Release();
  return fsync(file.Get()) == 0 ? absl::OkStatus() : MakeErrnoError("cannot fsync %s", file_name);
}

absl::Status DataDirectory::SyncNames(const std::string& fork_id) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  FF_RETURN_IF_ERROR(SyncDirectory(fork_path));
  if (IsImageId(fork_id)) FF_RETURN_IF_ERROR(SyncDirectory(path_));
  return SyncDirectory(fork_path.parent_path());
}

absl::StatusOr<UniqueFd> DataDirectory::OpenFile(const std::string& fork_id,
                                                 const std::string& file_name) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  UniqueFd fd(open((fork_path / file_name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd.IsValid()) return MakeErrnoError("cannot open %s", (fork_path / file_name).string());
  return fd;
}

std::vector<DataDirectory::Entry> DataDirectory::ListForks() const {
  return ListEntries(path_ / kForksName);
}

std::vector<DataDirectory::Entry> DataDirectory::ListImages() const {
  return ListEntries(path_ / kImagesName);
}

std::vector<DataDirectory::Entry> DataDirectory::ListFiles(const std::string& fork_id) const {
  const auto fork_path = GetForkPath(fork_id);
  return fork_path.ok() ? ListEntries(*fork_path) : std::vector<Entry>();
}

std::chrono::seconds DataDirectory::ReadFileAge(const std::string& fork_id,
                                                const std::string& file_name) const {
  const auto fork_path = GetForkPath(fork_id);
  return fork_path.ok() ? ReadAge(*fork_path / file_name).value_or(0s) : 0s;
}

absl::Status DataDirectory::DeleteFile(const std::string& fork_id,
                                       const std::string& file_name) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  return DeleteTree(fork_path / file_name);
}

absl::Status DataDirectory::DeleteFileIf(
    const std::string& fork_id, const std::string& file_name,
    absl::FunctionRef<absl::StatusOr<bool>()> is_obsolete) const {
  absl::ReleasableMutexLock start_lock(&confirmation_mutex_);
  const auto deletion = pending_deletions_.emplace(FileKey(fork_id, file_name), true);
  start_lock.Release();
  const absl::StatusOr<bool> should_delete = is_obsolete();
  // The blocks of a large file are freed at its last close, which so happens without the mutex.
  const absl::StatusOr<UniqueFd> file =
      should_delete.value_or(false) ? OpenFile(fork_id, file_name) : UniqueFd();
  const absl::MutexLock lock(&confirmation_mutex_);
  const bool is_allowed = pending_deletions_.extract(deletion).mapped();
  return is_allowed && should_delete.value_or(false) ? DeleteFile(fork_id, file_name)
                                                     : should_delete.status();
}

void DataDirectory::CancelDeletion(const std::string& fork_id, const std::string& file_name) const {
  const absl::MutexLock lock(&confirmation_mutex_);
  CancelDeletions({fork_id, file_name});
}

void DataDirectory::CancelDeletions(const FileKey& file) const {
  for (auto& [key, is_allowed] : pending_deletions_) is_allowed = is_allowed && key != file;
}

void DataDirectory::DeleteForkIfEmpty(const std::string& fork_id) const {
  if (const auto fork_path = GetForkPath(fork_id); fork_path.ok()) rmdir(fork_path->c_str());
}

absl::Status DataDirectory::QuarantineFile(const std::string& fork_id,
                                           const std::string& file_name) const {
  FF_ASSIGN_OR_RETURN(const fs::path fork_path, GetForkPath(fork_id));
  const fs::path target_directory = path_ / kQuarantineName / fork_id;
  FF_RETURN_IF_ERROR(CreateDirectory(path_ / kQuarantineName));
  FF_RETURN_IF_ERROR(CreateDirectory(target_directory));
  return RenamePath(fork_path / file_name, target_directory / file_name);
}

void DataDirectory::RecoverQuarantinedFile(const std::string& fork_id,
                                           const std::string& file_name) const {
  const auto fork_path = GetForkPath(fork_id);
  const fs::path source = path_ / kQuarantineName / fork_id / file_name;
  if (!fork_path.ok() || access(source.c_str(), F_OK) != 0) return;
  const fs::path target = *fork_path / file_name;
  if ((access(target.c_str(), F_OK) != 0 || HaveEqualBytes(source, target)) &&
      CreateDirectory(fork_path->parent_path()).ok() && CreateDirectory(*fork_path).ok()) {
    RenamePath(source, target).IgnoreError();
  }
}

std::vector<DataDirectory::Entry> DataDirectory::ListQuarantinedForks() const {
  return ListEntries(path_ / kQuarantineName);
}

std::vector<DataDirectory::Entry> DataDirectory::ListQuarantinedFiles(
    const std::string& fork_id) const {
  return ListEntries(path_ / kQuarantineName / fork_id);
}

std::vector<fs::path> DataDirectory::ListQuarantinedFiles() const {
  std::vector<fs::path> paths;
  for (const Entry& fork : ListQuarantinedForks()) {
    const fs::path fork_path = path_ / kQuarantineName / fork.name;
    for (const Entry& file : ListEntries(fork_path)) paths.push_back(fork_path / file.name);
  }
  return paths;
}

uint64_t DataDirectory::ReadClusterId() const {
  uint64_t cluster_id = 0;
  return absl::SimpleAtoi(ReadMetadataFile(path_ / kClusterIdFileName), &cluster_id) ? cluster_id
                                                                                     : 0;
}

absl::Status DataDirectory::WriteClusterId(uint64_t cluster_id) const {
  return WriteMetadataFile(kClusterIdFileName, absl::StrCat(cluster_id));
}

void DataDirectory::ReportDamage(FileKey file) const {
  const absl::MutexLock lock(&mutex_);
  if (IsImageId(file.first)) {
    damaged_image_ids_.insert(file.first);
  } else if (damaged_files_.size() < kMaxDamageReports) {
    damaged_files_.insert(std::move(file));
  }
}

std::set<std::string> DataDirectory::TakeDamagedImageIds() const {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(damaged_image_ids_, {});
}

std::set<DataDirectory::FileKey> DataDirectory::TakeDamageReports() const {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(damaged_files_, {});
}

absl::Status DataDirectory::WriteMetadataFile(const std::string& file_name,
                                              const std::string& text) const {
  const std::string line = text + "\n";
  FF_ASSIGN_OR_RETURN(const TemporaryFile file, CreateFile());
  FF_RETURN_IF_ERROR(WriteFully(file.GetFd(), std::as_bytes(std::span(line))));
  if (fsync(file.GetFd()) != 0) return MakeErrnoError("cannot fsync %s", file.GetPath().string());
  FF_RETURN_IF_ERROR(RenamePath(file.GetPath(), path_ / file_name));
  return SyncDirectory(path_);
}

absl::StatusOr<fs::path> DataDirectory::GetForkPath(const std::string& fork_id) const {
  if (fork_id == kJobReplicasId) return path_ / fork_id;
  if (IsImageId(fork_id)) return path_ / kImagesName / fork_id;
  FF_RETURN_IF_ERROR(ValidateForkId(fork_id));
  return path_ / kForksName / fork_id;
}

}  // namespace flockfork
