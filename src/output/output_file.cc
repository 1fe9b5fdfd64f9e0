#include "output/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/spool_file.h"
#include "base/text_file.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr uint64_t kWritebackIntervalBytes = uint64_t{64} << 20;

// Opens a FIFO, a device or a descriptor link. A duplicate shares the offset and O_APPEND with the
// caller's descriptor. Another process's descriptor cannot be duplicated, so its file is extended.
UniqueFd OpenStream(const std::filesystem::path& real_path) {
  std::error_code error;
  const bool is_own_descriptor = equivalent(real_path.parent_path(), "/proc/self/fd", error) ||
                                 equivalent(real_path.parent_path(), "/proc/thread-self/fd", error);
  if (!is_own_descriptor || !exists(real_path, error)) {
    const int append_flag = IsDescriptorLink(real_path) ? O_APPEND : 0;
    return UniqueFd(open(real_path.c_str(), O_WRONLY | O_CLOEXEC | append_flag));
  }
  const auto fd = static_cast<int>(ParseNumber(real_path.filename().native()));
  if ((fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY) return UniqueFd(fcntl(fd, F_DUPFD_CLOEXEC, 0));
  errno = EBADF;
  return {};
}

std::function<void(const std::string&)>& GetTemporaryFileObserver() {
  static auto* const observe = new std::function<void(const std::string&)>([](const auto&) {});
  return *observe;
}

}  // namespace

void SetTemporaryFileObserver(std::function<void(const std::string&)> observe) {
  GetTemporaryFileObserver() = std::move(observe);
}

absl::StatusOr<OutputFile> OutputFile::Create(const std::string& path, bool is_encoded) {
  return OpenDestination(path, OutputFormatCheck::Create(path, is_encoded));
}

absl::StatusOr<OutputFile> OutputFile::CreateUnchecked(const std::string& path) {
  return OpenDestination(path, OutputFormatCheck());
}

absl::StatusOr<OutputFile> OutputFile::OpenDestination(
    const std::string& path, absl::StatusOr<OutputFormatCheck> format_check) {
  const bool is_stdout = path == "-";
  FF_ASSIGN_OR_RETURN(const std::filesystem::path real_path,
                      ResolveOutputPath(is_stdout ? "/proc/self/fd/1" : path));
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(real_path, error);
  if (IsDescriptorLink(real_path) || (exists(status) && !is_regular_file(status))) {
    UniqueFd fd = OpenStream(real_path);
    if (!fd.IsValid()) return MakeErrnoError("cannot open output %s for writing", path);
    fcntl(fd.Get(), F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly if it is not a pipe.
    return OutputFile(is_stdout ? "standard output" : path, {}, std::move(fd), {});
  }

  FF_RETURN_IF_ERROR(format_check.status());
  if (exists(status)) {
    FF_ASSIGN_OR_RETURN(const OutputFile probe, CreateTemporary(path, real_path, 0600, {}));
    const absl::Status copy_status = CopyMetadata(real_path, probe.fd_.Get());
    probe.Discard();
    FF_RETURN_IF_ERROR(copy_status);
  }
  // An existing file may be private. Its mode is copied in Commit.
  return CreateTemporary(path, real_path, exists(status) ? 0600 : 0666, *std::move(format_check));
}

absl::StatusOr<OutputFile> OutputFile::CreateNew(const std::filesystem::path& path) {
  return CreateTemporary(path, "." / path, 0666, {});
}

absl::StatusOr<OutputFile> OutputFile::CreateTemporary(const std::string& path,
                                                       const std::filesystem::path& real_path,
                                                       mode_t mode,
                                                       OutputFormatCheck format_check) {
  const std::filesystem::path temporary_path = real_path.parent_path() / GenerateHiddenName();
  UniqueFd fd(open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!fd.IsValid()) {
    return MakeErrnoError("cannot create output %s in the directory %s", path,
                          real_path.parent_path().string());
  }
  ScheduleCleanup(temporary_path);
  GetTemporaryFileObserver()(temporary_path);
  OutputFile file(real_path, temporary_path, std::move(fd), std::move(format_check));
  file.given_path_ = path;
  file.has_private_mode_ = mode != DEFFILEMODE;
  return file;
}

BufferAllocator OutputFile::CreateBufferAllocator() {
  const bool is_pipe = fcntl(fd_.Get(), F_GETPIPE_SZ) > 0;
  if (std::unique_ptr<SpliceBuffer> buffer = is_pipe ? SpliceBuffer::Create() : nullptr) {
    return std::bind_front(&SpliceBuffer::Allocate,
                           splice_buffers_.emplace_back(std::move(buffer)).get());
  }
  // Uninitialized, so that only the part in use becomes resident.
  return [buffer = std::shared_ptr<std::byte[]>(new std::byte[kMaxBufferBytes])](
             size_t size_bytes) { return std::span(buffer.get(), size_bytes); };
}

absl::Status OutputFile::Write(std::string_view text) {
  // Streaming the rest fails only if a host is then lost.
  if (spool_fd_.IsValid() && !CheckSpoolSpace(spool_fd_.Get(), text.size()).ok())
    FF_RETURN_IF_ERROR(FlushSpool());
  if (spool_fd_.IsValid()) return WriteToSpoolFile(spool_fd_.Get(), text);
  FF_RETURN_IF_ERROR(format_check_.CheckText(text));
  const std::span<const std::byte> bytes = std::as_bytes(std::span(text));
  const bool can_splice = std::ranges::any_of(
      splice_buffers_, [bytes](const auto& buffer) { return buffer->Contains(bytes); });
  FF_RETURN_IF_ERROR(AddContext(
      can_splice ? SpliceBuffer::SpliceFully(fd_.Get(), bytes) : WriteFully(fd_.Get(), bytes),
      path_.native()));
  // This starts the writeback, so that Commit has little to wait for, and frees the pages that are
  // on disk. The next writes reuse them, instead of evicting the inputs or touching new memory.
  unflushed_bytes_ += text.size();
  if (!temporary_path_.empty() && unflushed_bytes_ >= kWritebackIntervalBytes) {
    unflushed_bytes_ = 0;
    posix_fadvise(fd_.Get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return absl::OkStatus();
}

absl::Status OutputFile::StartSpool() {
  FF_ASSIGN_OR_RETURN(spool_fd_, CreateSpoolFile());
  return absl::OkStatus();
}

absl::Status OutputFile::FlushSpool() {
  const UniqueFd fd = std::exchange(spool_fd_, {});
  if (!fd.IsValid()) return absl::OkStatus();
  std::vector<char> buffer(kPipeBytes);
  for (uint64_t offset = 0;; offset += buffer.size()) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        ReadFullyAt(fd.Get(), offset, std::as_writable_bytes(std::span(buffer))));
    if (byte_count == 0) return absl::OkStatus();
    FF_RETURN_IF_ERROR(Write({buffer.data(), byte_count}));
  }
}

absl::Status OutputFile::TruncateFile() {
  FF_CHECK(CanTruncate());
  const int fd = IsStream() ? spool_fd_.Get() : fd_.Get();
  if (ftruncate(fd, 0) == 0 && lseek(fd, 0, SEEK_SET) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot truncate the temporary file of %s", path_.native());
}

absl::Status OutputFile::PrepareCommit() {
  // A stream can be a regular file, whose network file system reports a failed write only now.
  if (struct stat status{}; fstat(fd_.Get(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return absl::OkStatus();
  }
  if (fsync(fd_.Get()) == 0 || (IsStream() && errno == EINVAL)) return absl::OkStatus();
  return MakeErrnoError("cannot synchronize output %s", path_.native());
}

absl::Status OutputFile::Commit() {
  if (IsStream()) return PrepareCommit();
  FF_ASSIGN_OR_RETURN(const PendingRename rename, StageCommit());
  return ReplaceFile(rename.temporary_path, rename.path, rename.index_paths);
}

absl::StatusOr<PendingRename> OutputFile::StageCommit() {
  FF_RETURN_IF_ERROR(format_check_.CheckEnd());
  if (std::error_code error; has_private_mode_ && !exists(path_, error)) {
    // umask(2) cannot read the mask without changing it for all threads.
    FF_ASSIGN_OR_RETURN(const std::string status_text, ReadTextFile("/proc/self/status"));
    fchmod(fd_.Get(), DEFFILEMODE & ~ParseNumber(FindField(status_text, "Umask"), /*base=*/8));
  }
  // A file that has changed since the check in Create is still replaced.
  CopyMetadata(path_, fd_.Get()).IgnoreError();
  FF_RETURN_IF_ERROR(PrepareCommit());
  std::vector<std::string> index_paths = ListIndexPaths(path_);
  std::ranges::move(ListIndexPaths(given_path_), std::back_inserter(index_paths));
  std::erase_if(index_paths, [](const std::string& path) {
    std::error_code error;
    return !exists(std::filesystem::symlink_status(path, error));
  });
  std::error_code error;
  for (std::string& path : index_paths) path = std::filesystem::absolute(path, error);
  return PendingRename{temporary_path_, path_, std::move(index_paths)};
}

absl::Status OutputFile::CommitContent(std::string_view content) {
  absl::Status status = Write(content);
  if (status.ok()) status = Commit();
  if (!status.ok()) Discard();
  return status;
}

void OutputFile::Discard() const {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

}  // namespace flockfork
