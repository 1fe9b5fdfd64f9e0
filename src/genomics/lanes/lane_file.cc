#include "genomics/lanes/lane_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <set>

#include "base/file_io.h"
#include "genomics/lanes/checked_file_reader.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/lanes/stored_lane.h"
#include "genomics/lanes/stream_lane.h"
#include "storage/url.h"

namespace flockfork {
namespace {

class RegularLane : public LaneFile {
 public:
  RegularLane(std::string path, UniqueFd fd, const struct stat& status, bool detects_mapped_writes)
      : LaneFile(std::move(path)), fd_(std::move(fd)), initial_status_(status) {
    if (detects_mapped_writes) reader_.emplace(fd_.Get(), status.st_size);
  }

  std::optional<uint64_t> GetSize() const override { return initial_status_.st_size; }
  int GetDescriptor() const { return fd_.Get(); }

  absl::StatusOr<size_t> ReadRange(uint64_t offset, std::span<char> buffer) const override {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        reader_.has_value()
                            ? reader_->ReadRange(offset, buffer)
                            : ReadFullyAt(fd_.Get(), offset, std::as_writable_bytes(buffer)));
    FF_RETURN_IF_ERROR(CheckFileStatus());
    return byte_count;
  }

  absl::Status CheckUnchanged() const override {
    if (reader_.has_value()) FF_RETURN_IF_ERROR(reader_->CheckAllBlocks());
    return CheckFileStatus();
  }

  absl::StatusOr<std::unique_ptr<LaneFile>> ReopenLane() const override {
    UniqueFd fd(fcntl(fd_.Get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    if (!fd.IsValid()) return MakeErrnoError("cannot open input %s", GetPath());
    return std::make_unique<RegularLane>(GetPath(), std::move(fd), initial_status_,
                                         /*detects_mapped_writes=*/false);
  }

 private:
  absl::Status CheckFileStatus() const {
    struct stat status {};
    if (fstat(fd_.Get(), &status) != 0) return MakeErrnoError("fstat failed");
    // The change time is not compared: a rename or a chmod updates it and keeps the contents.
    if (status.st_size != initial_status_.st_size ||
        status.st_mtim.tv_sec != initial_status_.st_mtim.tv_sec ||
        status.st_mtim.tv_nsec != initial_status_.st_mtim.tv_nsec) {
      return MakeModifiedFileError();
    }
    return absl::OkStatus();
  }

  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer, const std::stop_token&) override {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, ReadRange(offset_, buffer));
    offset_ += byte_count;
    return byte_count;
  }

  UniqueFd fd_;
  struct stat initial_status_;
  std::optional<CheckedFileReader> reader_;
  uint64_t offset_ = 0;
};

std::optional<int> ParseDescriptorPath(absl::string_view path) {
  if (path == "-" || path == "/dev/stdin") return STDIN_FILENO;
  const bool has_prefix =
      absl::ConsumePrefix(&path, "/dev/fd/") || absl::ConsumePrefix(&path, "/proc/self/fd/");
  int fd = -1;
  return has_prefix && absl::SimpleAtoi(path, &fd) ? std::optional(fd) : std::nullopt;
}

absl::StatusOr<std::unique_ptr<LaneFile>> OpenLocatedLane(const std::string& path,
                                                          JobStorage& storage) {
  FF_ASSIGN_OR_RETURN(std::unique_ptr<LaneFile> lane, OpenRegularLane(path));
  FF_ASSIGN_OR_RETURN(const std::optional<proto::Location> location, storage.ResolveInput(path));
  if (!location.has_value()) return lane;
  FF_RETURN_IF_ERROR(
      storage.CheckInputDescriptor(path, dynamic_cast<RegularLane&>(*lane).GetDescriptor()));
  if (location->size_bytes() != lane->GetSize()) return AddContext(MakeModifiedFileError(), path);
  lane->SetLocation(*location);
  return lane;
}

using StreamIds = std::set<std::pair<dev_t, ino_t>>;

absl::StatusOr<std::unique_ptr<LaneFile>> OpenLane(const std::string& path, JobStorage& storage,
                                                   StreamIds& stream_ids) {
  if (IsUrl(path)) return OpenUrlLane(path, storage);
  struct stat status {};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) {
    return MakeErrnoError("cannot open input %s", path);
  }
  const std::optional<int> inherited_fd = ParseDescriptorPath(path);
  const bool is_stream = path == "-" || S_ISFIFO(status.st_mode) ||
                         (inherited_fd.has_value() && !S_ISREG(status.st_mode));
  if (!is_stream) return OpenLocatedLane(path, storage);

  if (!stream_ids.emplace(status.st_dev, status.st_ino).second) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "input %s is given twice, but a stream can be read only once; for interleaved mates, give "
        "one --input",
        path));
  }
  // A reopened FIFO would not report that its writer has already left. Without O_NONBLOCK, open
  // would wait for a writer.
  UniqueFd fd(inherited_fd.has_value() ? fcntl(*inherited_fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)
                                       : open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!fd.IsValid()) return MakeErrnoError("cannot open input %s", path);
  return std::make_unique<StreamLane>(path == "-" ? "standard input" : path, std::move(fd));
}

}  // namespace

absl::StatusOr<SharedBytes> LaneFile::ReadChunk(const std::stop_token& stop_token) {
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  size_t total_bytes = 0;
  while (total_bytes < buffer->size()) {
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        ReadBytes(std::span(*buffer).subspan(total_bytes), stop_token));
    if (byte_count == 0) break;
    total_bytes += byte_count;
  }
  return SharedBytes{{buffer->data(), total_bytes}, buffer};
}

absl::StatusOr<std::unique_ptr<LaneFile>> OpenRegularLane(const std::string& path,
                                                          bool detects_mapped_writes) {
  UniqueFd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!fd.IsValid() || fstat(fd.Get(), &status) != 0) {
    return MakeErrnoError("cannot open input %s", path);
  }
  if (!S_ISREG(status.st_mode)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("input %s is a %s; name a FASTQ or FASTA file", path,
                        S_ISDIR(status.st_mode) ? "directory" : "device"));
  }
  posix_fadvise(fd.Get(), 0, 0, POSIX_FADV_SEQUENTIAL);
  return std::make_unique<RegularLane>(path, std::move(fd), status, detects_mapped_writes);
}

absl::StatusOr<std::vector<LaneFiles>> OpenInputLanes(std::span<const std::string> inputs,
                                                      JobStorage& storage) {
  std::vector<LaneFiles> lanes_by_input;
  std::vector<StreamLane*> streams;
  StreamIds stream_ids;
  for (const std::string& input : inputs) {
    LaneFiles& lanes = lanes_by_input.emplace_back();
    for (const std::string& path : SplitLanePaths(input)) {
      if (path.empty()) {
        return absl::InvalidArgumentError(
            absl::StrFormat("--input '%s' has an empty path", RedactUrl(input)));
      }
      FF_ASSIGN_OR_RETURN(lanes.emplace_back(), OpenLane(path, storage, stream_ids));
      auto* const stream = dynamic_cast<StreamLane*>(lanes.back().get());
      if (stream != nullptr && inputs.size() > 1) {
        for (StreamLane* const other_stream : streams) stream->LinkStream(*other_stream);
        streams.push_back(stream);
      }
    }
  }
  return lanes_by_input;
}

}  // namespace flockfork
