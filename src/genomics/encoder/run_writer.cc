#include "genomics/encoder/run_writer.h"

#include <zstd.h>

#include <memory>

#include "base/file_io.h"
#include "base/spool_file.h"
#include "genomics/alignments/encoding_request.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRunBytes = 64 << 20;
// A range fetches about one block more than it needs from each run.
constexpr size_t kBlockBytes = 16 << 10;
constexpr int kCompressionLevel = 1;

void AppendFrame(ZSTD_CCtx* context, std::string_view block, std::string& frames) {
  const size_t offset = frames.size();
  frames.resize(offset + ZSTD_compressBound(block.size()));
  const size_t frame_bytes =
      ZSTD_compress2(context, &frames[offset], frames.size() - offset, block.data(), block.size());
  FF_CHECK(ZSTD_isError(frame_bytes) == 0);
  frames.resize(offset + frame_bytes);
}

}  // namespace

absl::Status DeclareCoordinateOrder(sam_hdr_t* header) {
  if (sam_hdr_update_line(header, "HD", nullptr, nullptr, "SO", "coordinate", nullptr) != 0 &&
      sam_hdr_add_line(header, "HD", "VN", SAM_FORMAT_VERSION, "SO", "coordinate", nullptr) != 0) {
    return absl::InvalidArgumentError("cannot set SO:coordinate in the program's SAM header");
  }
  for (const char* tag : {"GO", "SS"}) sam_hdr_remove_tag_id(header, "HD", nullptr, nullptr, tag);
  return absl::OkStatus();
}

absl::Status RunWriter::AddRecord(const bam1_t& record) {
  const RecordHeader header{record.core, static_cast<uint64_t>(record.l_data)};
  const size_t size = sizeof header + header.GetPaddedBytes();
  if (records_.size() + size > kMaxRunBytes) FF_RETURN_IF_ERROR(WriteRun());
  const SortKey key = ComputeSortKey(record.core);
  const size_t offset = records_.size();
  references_.push_back({key, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
  records_.reserve(kMaxRunBytes);
  records_ += ViewBytes(header);
  records_.append(reinterpret_cast<const char*>(record.data), header.data_bytes);
  records_.resize(offset + size);
  summary_.set_checksum(summary_.checksum() + ComputeRecordChecksum(record));
  return absl::OkStatus();
}

absl::StatusOr<proto::RunSummary> RunWriter::FinishRuns() {
  FF_RETURN_IF_ERROR(WriteRun());
  return summary_;
}

absl::Status RunWriter::WriteRun() {
  if (references_.empty()) return absl::OkStatus();
  std::ranges::stable_sort(references_, {}, &RecordReference::key);
  SampleKeys();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::vector<RunBlock> blocks;
  std::string block;
  std::string run;
  run.reserve(records_.size());
  for (const RecordReference& reference : references_) {
    if (block.empty()) blocks.push_back({.first_key = reference.key, .begin_offset = run.size()});
    block.append(records_, reference.offset, reference.size);
    if (block.size() < kBlockBytes && &reference != &references_.back()) continue;
    AppendFrame(context.get(), block, run);
    block.clear();
    blocks.back().last_key = reference.key;
    blocks.back().end_offset = run.size();
    blocks.back().checksum = blocks.back().ComputeChecksum();
  }
  records_.clear();
  references_.clear();
  run.insert(0, ViewBytes(blocks));
  proto::SortedRun& location = *summary_.add_runs();
  location.set_offset(std::exchange(file_bytes_, file_bytes_ + run.size()));
  location.set_block_count(blocks.size());
  return CheckSortFile(WriteToSpoolFile(kRunFileFd, run));
}

void RunWriter::SampleKeys() {
  // Without a pseudorandom phase, the samples of all runs would cluster at the same quantiles.
  uint64_t pending_bytes = summary_.checksum() % kSampleIntervalBytes;
  for (const RecordReference& reference : references_) {
    pending_bytes += reference.size;
    for (; pending_bytes >= kSampleIntervalBytes; pending_bytes -= kSampleIntervalBytes) {
      summary_.add_samples(reference.key);
    }
  }
}

}  // namespace flockfork
