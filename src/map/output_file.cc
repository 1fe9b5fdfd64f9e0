#include "map/output_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/random.h"

namespace flockfork {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr uint64_t kWritebackIntervalBytes = uint64_t{64} << 20;

}  // namespace

absl::StatusOr<OutputFile> OutputFile::Create(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  const bool is_stdout = path == "-" || path == "/dev/stdout";
  if (is_stdout || (exists(status) && !is_regular_file(status))) {
    UniqueFd fd(is_stdout ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                          : open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!fd.IsValid()) return MakeErrnoError("cannot open output %s", path);
    fcntl(fd.Get(), F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly if it is not a pipe.
    return OutputFile(is_stdout ? "standard output" : path, {}, std::move(fd));
  }

  // Resolving symbolic links makes the rename replace their target.
  const std::filesystem::path real_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  const std::filesystem::path temporary_path =
      real_path.parent_path() / absl::StrFormat(".flockfork-map-%08x", GenerateRandom<uint32_t>());
  UniqueFd fd(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!fd.IsValid()) return MakeErrnoError("cannot create output %s", path);
  return OutputFile(real_path, temporary_path, std::move(fd));
}

BufferAllocator OutputFile::CreateBufferAllocator() {
  const bool is_pipe = fcntl(fd_.Get(), F_GETPIPE_SZ) > 0;
  if (std::unique_ptr<SpliceBuffer> buffer = is_pipe ? SpliceBuffer::Create() : nullptr) {
    return std::bind_front(&SpliceBuffer::Allocate,
                           splice_buffers_.emplace_back(std::move(buffer)).get());
  }
  return [buffer = std::make_shared<ChunkBuffer>()](size_t size_bytes) {
    return buffer->GetBytes().first(size_bytes);
  };
}

absl::Status OutputFile::Write(std::string_view text) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(text));
  const bool can_splice = std::ranges::any_of(
      splice_buffers_, [bytes](const auto& buffer) { return buffer->Contains(bytes); });
  FF_RETURN_IF_ERROR(AddContext(
      can_splice ? SpliceBuffer::SpliceFully(fd_.Get(), bytes) : WriteFully(fd_.Get(), bytes),
      path_.native()));
  // Starting the writeback early overlaps it with the merge, so that Commit has little to wait for.
  unflushed_bytes_ += text.size();
  if (!temporary_path_.empty() && unflushed_bytes_ >= kWritebackIntervalBytes) {
    unflushed_bytes_ = 0;
    sync_file_range(fd_.Get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return absl::OkStatus();
}

absl::Status OutputFile::Commit() {
  if (temporary_path_.empty()) return absl::OkStatus();
  if (fsync(fd_.Get()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeErrnoError("cannot save output %s", path_.string());
  }
  // A directory that cannot be read cannot be synchronized either.
  const UniqueFd directory(open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.IsValid() && fsync(directory.Get()) != 0) {
    return MakeErrnoError("cannot synchronize the directory of %s", path_.string());
  }
  return absl::OkStatus();
}

void OutputFile::Discard() const {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

}  // namespace flockfork
