#include "genomics/reads/lane_spool.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/spool_file.h"
#include "job_files/daemon_retry.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxRangeChunkCount = 16;
constexpr size_t kCompressorCount = 3;
constexpr Duration kDaemonTimeout = 10min;  // A job that has forked usually gives up earlier.
// A file is removed once no task needs any of its chunks.
constexpr uint64_t kMaxFileBytes = uint64_t{8} << 20;

// The first ranges are short, since a stream can be slow. A range ends before its last chunk does,
// so that its last record rarely waits for another.
uint64_t SelectEndOffset(uint64_t first_chunk_index, bool is_first_range) {
  const uint64_t chunk_count = std::clamp<uint64_t>(first_chunk_index / 16, 1, kMaxRangeChunkCount);
  const uint64_t end_index = first_chunk_index + chunk_count + (is_first_range ? 0 : 1);
  return end_index * kInputBlockBytes - kInputBlockBytes / 4;
}

}  // namespace

LaneSpool::LaneSpool(LaneFile& lane, JobFileClient job_files, const std::stop_token& stop_token)
    : reader_([&lane, stop_token] { return lane.ReadChunk(stop_token); }),
      job_files_(std::move(job_files)),
      stop_token_(stop_token) {}

absl::StatusOr<proto::ScanResult> LaneSpool::ScanRange(proto::ScanRequest request) {
  const uint64_t first_index = GetChunkIndex(request.start().bit_offset());
  while (!chunks_.empty() && read_chunk_count_ - chunks_.size() < first_index) chunks_.pop_front();
  for (; read_chunk_count_ < first_index; ++read_chunk_count_) {
    FF_RETURN_IF_ERROR(reader_.ReadChunk().status());
  }
  request.set_is_gzip(reader_.IsGzip());
  request.set_is_compressed(reader_.IsCompressed());
  request.set_end_offset(SelectEndOffset(first_index, request.start().bit_offset() == 0));
  request.set_checkpoint_interval_bytes(4 * kInputBlockBytes);
  FF_ASSIGN_OR_RETURN(proto::ScanResult result,
                      ScanRecords(request, std::bind_front(&LaneSpool::ReadChunk, this)));
  FF_RETURN_IF_ERROR(WriteChunks(/*remaining_count=*/0));
  proto::ScanResult::Spool& spool = *result.mutable_spool();
  spool.set_is_gzip(reader_.IsGzip());
  spool.set_stored_offset(reader_.GetStoredOffset());
  for (int index = 0; index < result.chunk_checksums_size(); ++index) {
    *spool.add_chunks() = chunks_[index].extent;
  }
  return result;
}

absl::StatusOr<SharedBytes> LaneSpool::ReadChunk(uint64_t chunk_index) {
  if (chunk_index == read_chunk_count_) {
    FF_RETURN_IF_ERROR(WriteChunks(kCompressorCount));
    FF_ASSIGN_OR_RETURN(const SharedBytes content, reader_.ReadChunk());
    chunks_.push_back({content});
    ++read_chunk_count_;
    ++unwritten_count_;
    if (!reader_.IsGzip()) chunks_.back().gzip_member = std::async(CompressWithGzip, content.bytes);
  }
  return chunks_[chunks_.size() - (read_chunk_count_ - chunk_index)].content;
}

absl::Status LaneSpool::WriteChunks(size_t remaining_count) {
  for (; unwritten_count_ > remaining_count && write_status_.ok(); --unwritten_count_) {
    write_status_ = AddContext(WriteChunk(chunks_[chunks_.size() - unwritten_count_]),
                               "cannot keep the input in data_directory");
  }
  return write_status_;
}

absl::Status LaneSpool::WriteChunk(Chunk& chunk) {
  const SharedBytes bytes = reader_.IsGzip() ? chunk.content : ShareString(chunk.gzip_member.get());
  rlimit size_limit{};
  getrlimit(RLIMIT_FSIZE, &size_limit);
  if (!file_.fd.IsValid() || file_bytes_ >= kMaxFileBytes ||
      file_bytes_ + bytes.bytes.size() > size_limit.rlim_cur) {
    FF_ASSIGN_OR_RETURN(file_, RetryWhileDaemonIsDown(kDaemonTimeout, stop_token_,
                                                      [this] { return job_files_.CreateFile(); }));
    SetMinFreeDiskBytes(file_.min_free_disk_bytes);
    file_bytes_ = 0;
  }
  *chunk.extent.mutable_file() = file_.name;
  chunk.extent.set_offset(file_bytes_);
  chunk.extent.set_size_bytes(bytes.bytes.size());
  file_bytes_ += bytes.bytes.size();
  return WriteToSpoolFile(file_.fd.Get(), bytes.bytes);
}

}  // namespace flockfork
