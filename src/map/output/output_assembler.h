#pragma once

#include "genomics/alignments/bam_index.h"
#include "genomics/alignments/cram_conversion.h"
#include "genomics/alignments/output_encoding.h"
#include "job_output/output_io.h"
#include "map/output/output_sink.h"

namespace flockfork {

// The steps of a job's output that need the order of its tasks: the header, the index, and the
// bytes that this process writes itself. They block, and have the effects of OutputIo's methods.
class OutputAssembler {
 public:
  // Gets the details of each alignment task in input order, and again from ConsumeDetails.
  using TaskConsumer = std::function<absl::Status(size_t task_index, const TaskOutput& details)>;

  OutputAssembler(OutputEncoding& encoding, OutputSink& sink, TaskConsumer consume_task);

  // Thread-safe.
  absl::Status LoadOutput(LoadedOutput& output, const JobFileClient& client,
                          const JobFileReadOptions& options);

  absl::Status ConsumeDetails(const LoadedOutput& output);

  // These two return the bytes that precede the output's, unless they have written both.
  absl::StatusOr<std::string> AppendTask(const LoadedOutput& output);
  absl::StatusOr<std::string> AppendRange(size_t range_index, const LoadedOutput& output);

  // Call it after the last output.
  absl::StatusOr<OutputIndex> FinishIndex();

 private:
  absl::StatusOr<std::shared_ptr<const std::string>> LoadHeader(const proto::StoredBytes& header,
                                                                const JobFileClient& client,
                                                                const JobFileReadOptions& options);
  std::shared_ptr<char[]> AllocateBuffer(size_t size_bytes);
  absl::StatusOr<std::string> WriteOutput(std::string literal, const LoadedOutput& output);

  OutputEncoding& encoding_;
  OutputSink& sink_;
  const TaskConsumer consume_task_;
  size_t consumed_task_count_ = 0;
  std::string sorted_header_;  // In the output's format.
  BamIndex bam_index_;
  std::optional<CramIndex> cram_index_;  // Replaces bam_index_.

  absl::Mutex mutex_;
  std::vector<BufferAllocator> free_allocators_ ABSL_GUARDED_BY(mutex_);
  // Most tasks have the header of the previous one.
  proto::StoredBytes last_header_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const std::string> last_header_text_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<std::string>();
};

}  // namespace flockfork
