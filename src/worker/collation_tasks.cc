#include "worker/collation_tasks.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/spool_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/collation/read_runs.h"
#include "genomics/collation/record_range.h"
#include "genomics/reads/lane_spool.h"
#include "genomics/reads/range_scanner.h"
#include "job_output/stored_bytes.h"
#include "storage/location.h"
#include "worker/sort_tasks.h"

namespace flockfork {
namespace {

absl::StatusOr<std::string> ConvertRangeToFastq(const proto::DecodeRequest& request,
                                                const RangeReader& read_range,
                                                proto::RecordBounds& bounds) {
  UniqueFd records(memfd_create("record-range", MFD_CLOEXEC));
  if (!records.IsValid()) return MakeErrnoError("memfd_create failed");
  FF_ASSIGN_OR_RETURN(bounds, ExtractRecordRange(request, read_range, records.Get()));
  lseek(records.Get(), 0, SEEK_SET);
  EncodingRequest encoding;
  encoding.set_fastq_mates(EncodingRequest::UNORDERED_MATES);
  encoding.set_input_reference_path(request.reference_path());
  return RunEncoder(encoding, std::move(records));
}

// Appends `text` to `file` in the form of a lane's spool, and scans it.
absl::Status StoreText(std::string_view text, proto::ScanRequest scan, const JobFile& file,
                       proto::CollatedRange::Text& stored_text) {
  if (text.empty()) return absl::OkStatus();
  const auto get_chunk = [text](uint64_t index) {
    return SharedBytes{
        text.substr(std::min(index * kInputBlockBytes, text.size()), kInputBlockBytes)};
  };
  uint64_t offset = lseek(file.fd.Get(), 0, SEEK_END);
  stored_text.add_chunk_offsets(offset);
  for (size_t index = 0; index * kInputBlockBytes < text.size() + kInputBlockBytes; ++index) {
    const std::string member = CompressWithGzip(get_chunk(index).bytes);
    FF_RETURN_IF_ERROR(CheckSortFile(WriteToSpoolFile(file.fd.Get(), member)));
    stored_text.add_chunk_offsets(offset += member.size());
  }
  scan.mutable_context();
  scan.set_end_offset(text.size() + 1);
  while (true) {
    proto::ScanResult& result = *stored_text.add_scans();
    FF_ASSIGN_OR_RETURN(result, ScanRecords(scan, get_chunk));
    if (IsLastResult(result)) return absl::OkStatus();
    AdvanceRequest(scan, result);
  }
}

}  // namespace

absl::StatusOr<proto::TaskSummary> DecodeRange(const proto::DecodeRequest& request,
                                               const StorageAccess& access) {
  absl::Status read_status;
  const auto read_range = [&](uint64_t offset, std::span<char> bytes) {
    return read_status = ReadRange(request.location(), offset, bytes, access);
  };
  proto::RecordBounds bounds;
  const absl::StatusOr<std::string> fastq = ConvertRangeToFastq(request, read_range, bounds);
  FF_RETURN_IF_ERROR(read_status);
  proto::TaskSummary summary;
  // The error can result from a wrong guess. The controller then supplies the position.
  if (!fastq.ok() && !request.has_start_position()) return summary;
  FF_RETURN_IF_ERROR(AddContext(fastq.status(), request.location().name()));
  FF_ASSIGN_OR_RETURN(const JobFile file, CreateSortFile(*access.job_files));
  FF_ASSIGN_OR_RETURN(*summary.mutable_runs(), WriteReadRuns(*fastq, file.fd.Get()));
  *summary.mutable_file() = file.name;
  summary.set_collation_result(bounds.SerializeAsString());
  return summary;
}

absl::StatusOr<proto::TaskSummary> CollateRange(const proto::CollateRequest& request,
                                                const JobFileClient& client,
                                                const JobFileReadOptions& options) {
  RangeCollator collator;
  FF_RETURN_IF_ERROR(VisitSlices(request.range(), client, options,
                                 std::bind_front(&RangeCollator::AddSlice, &collator)));
  const auto texts = collator.CollateReads(request.splits_mates());
  FF_RETURN_IF_ERROR(AddContext(texts.status(), request.scan().location().name()));
  FF_ASSIGN_OR_RETURN(const JobFile file, CreateSortFile(client));
  proto::CollatedRange range;
  for (const std::string& text : *texts) {
    FF_RETURN_IF_ERROR(StoreText(text, request.scan(), file, *range.add_texts()));
    range.set_digest(range.digest() + ComputeDigest(text));
  }
  proto::TaskSummary summary;
  *summary.mutable_file() = file.name;
  summary.set_range_checksum(collator.ComputeChecksum());
  summary.set_collation_result(range.SerializeAsString());
  return summary;
}

}  // namespace flockfork
