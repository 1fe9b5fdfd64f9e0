#include "worker/sort/range_task.h"

#include "base/spool_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "worker/sort/run_exchange.h"

namespace flockfork {
namespace {

absl::Status MergeRange(std::string_view encoding_request, UniqueFd slices,
                        TaskOutputEncoder& encoder) {
  FF_ASSIGN_OR_RETURN(const UniqueFd output, CreateSpoolFile());
  // The output has about the size of the slices.
  FF_RETURN_IF_ERROR(AddContext(CheckSpoolSpace(output.Get(), lseek(slices.Get(), 0, SEEK_END)),
                                kCloneSpoolError));
  EncoderProcess process;
  FF_RETURN_IF_ERROR(process.StartEncoder(encoding_request, std::move(slices), output.Get()));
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

absl::Status ExitIfExcluded(ff_cluster* cluster, std::string_view encoding_request) {
  FF_ASSIGN_OR_RETURN(const EncodingRequest request, ParseEncodingRequest(encoding_request));
  FF_ASSIGN_OR_RETURN(const RunExchange* const exchange, RunExchange::GetInstance(cluster));
  // The clone is not restarted, and its tasks go to the others.
  if (request.excluded_file_ids.contains(exchange->GetRunFileId())) _exit(EXIT_SUCCESS);
  return absl::OkStatus();
}

absl::Status CompleteRangeTask(ff_cluster* cluster, uint64_t task_id,
                               std::string_view encoding_request, std::string_view payload,
                               TaskOutputEncoder& encoder) {
  FF_ASSIGN_OR_RETURN(const auto request, TakeTrailer<RangeRequest>(payload));
  FF_ASSIGN_OR_RETURN(RunExchange* const exchange, RunExchange::GetInstance(cluster));
  FF_ASSIGN_OR_RETURN(FetchedRange range, exchange->FetchRange(request, task_id));
  encoder.StartOutput();
  if (range.lost_file_ids.empty()) {
    FF_RETURN_IF_ERROR(MergeRange(encoding_request, std::move(range.file), encoder));
  } else {
    encoder.AppendText(SerializeTrailer(RangeSummary{
        .lost_file_ids = range.lost_file_ids, .reporter_file_id = exchange->GetRunFileId()}));
  }
  const std::string_view output = encoder.FinishOutput({});
  const int error = ff_complete_task(cluster, task_id, output.data(), output.size());
  return error == 0 ? absl::OkStatus() : absl::UnknownError(ff_get_last_error());
}

}  // namespace flockfork
