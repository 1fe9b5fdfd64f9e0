#include "worker/sort/range_task.h"

#include "base/spool_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "protocol/map/message_trailer.h"
#include "worker/sort/run_exchange.h"

namespace flockfork {
namespace {

absl::Status MergeRange(const proto::EncodingRequest& request, UniqueFd slices,
                        TaskOutputEncoder& encoder) {
  FF_ASSIGN_OR_RETURN(const UniqueFd output, CreateSpoolFile());
  // The output has about the size of the slices.
  FF_RETURN_IF_ERROR(AddContext(CheckSpoolSpace(output.Get(), lseek(slices.Get(), 0, SEEK_END)),
                                kCloneSpoolError));
  EncoderProcess process;
  FF_RETURN_IF_ERROR(process.StartEncoder(request, std::move(slices), output.Get()));
  FF_RETURN_IF_ERROR(process.WaitForExit());
  std::vector<char> buffer(RunFile::kMaxChunkBytes);
  for (uint64_t offset = 0;; offset += buffer.size()) {
    FF_ASSIGN_OR_RETURN(
        const size_t byte_count,
        ReadFullyAt(output.Get(), offset, std::as_writable_bytes(std::span(buffer))));
    encoder.AppendText({buffer.data(), byte_count});
    if (byte_count < buffer.size()) return absl::OkStatus();
  }
}

}  // namespace

absl::Status ExitIfExcluded(ff_cluster* cluster, const proto::EncodingRequest& request) {
  FF_ASSIGN_OR_RETURN(const RunExchange* const exchange, RunExchange::GetInstance(cluster));
  // The clone is not restarted, and its tasks go to the others.
  if (std::ranges::count(request.excluded_file_ids(), exchange->GetRunFileId()) > 0)
    _exit(EXIT_SUCCESS);
  return absl::OkStatus();
}

absl::StatusOr<std::string> RunRangeTask(const TaskContext& context,
                                         const proto::TaskInput& input) {
  FF_ASSIGN_OR_RETURN(RunExchange* const exchange, RunExchange::GetInstance(context.cluster));
  FF_ASSIGN_OR_RETURN(FetchedRange range, exchange->FetchRange(input.range(), context.task_id));
  TaskOutputEncoder encoder;
  if (range.lost_file_ids.empty()) {
    FF_RETURN_IF_ERROR(MergeRange(input.encoding(), std::move(range.file), encoder));
  } else {
    proto::RangeSummary summary;
    summary.mutable_lost_file_ids()->Add(range.lost_file_ids.begin(), range.lost_file_ids.end());
    summary.set_reporter_file_id(exchange->GetRunFileId());
    encoder.AppendText(SerializeTrailer(summary));
  }
  return std::string(encoder.FinishOutput({}));
}

}  // namespace flockfork
