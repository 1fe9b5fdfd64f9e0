#include "map/output/output_assembler.h"

#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

// For the outputs that OutputController loads at once, and the one that is written.
constexpr size_t kStreamBufferCount = 7;

}  // namespace

OutputAssembler::OutputAssembler(OutputEncoding& encoding, OutputSink& sink,
                                 TaskConsumer consume_task)
    : encoding_(encoding), sink_(sink), consume_task_(std::move(consume_task)) {
  while (sink.GetStream() != nullptr && free_allocators_.size() < kStreamBufferCount) {
    free_allocators_.push_back(sink.GetStream()->CreateBufferAllocator());
  }
}

absl::Status OutputAssembler::LoadOutput(LoadedOutput& output, const JobFileClient& client,
                                         const JobFileReadOptions& options) {
  const proto::TaskSummary& summary = *output.summary;
  FF_ASSIGN_OR_RETURN(output.details, LoadBytes(summary.details(), client, options));
  FF_ASSIGN_OR_RETURN(output.header, LoadHeader(summary.header(), client, options));
  const size_t size_bytes = summary.output().size_bytes();
  if (!output.has_bytes || size_bytes == 0) return absl::OkStatus();
  const std::shared_ptr<char[]> buffer = AllocateBuffer(size_bytes);
  output.bytes = {buffer.get(), size_bytes};
  output.owner_of_bytes = buffer;
  return LoadBytes(summary.output(), {buffer.get(), size_bytes}, client, options);
}

absl::StatusOr<std::shared_ptr<const std::string>> OutputAssembler::LoadHeader(
    const proto::StoredBytes& header, const JobFileClient& client,
    const JobFileReadOptions& options) {
  {
    const absl::MutexLock lock(&mutex_);
    if (HaveEqualDigests(header, last_header_)) return last_header_text_;
  }
  FF_ASSIGN_OR_RETURN(std::string text, LoadBytes(header, client, options));
  const absl::MutexLock lock(&mutex_);
  last_header_ = header;
  return last_header_text_ = std::make_shared<std::string>(std::move(text));
}

std::shared_ptr<char[]> OutputAssembler::AllocateBuffer(size_t size_bytes) {
  absl::ReleasableMutexLock lock(&mutex_);
  if (free_allocators_.empty() || size_bytes > OutputFile::kMaxBufferBytes) {
    return std::make_unique_for_overwrite<char[]>(size_bytes);
  }
  const BufferAllocator allocate = std::move(free_allocators_.back());
  free_allocators_.pop_back();
  lock.Release();
  return {reinterpret_cast<char*>(allocate(size_bytes).data()), [this, allocate](char* /*buffer*/) {
            const absl::MutexLock release_lock(&mutex_);
            free_allocators_.push_back(allocate);
          }};
}

absl::Status OutputAssembler::ConsumeDetails(const LoadedOutput& output) {
  FF_ASSIGN_OR_RETURN(TaskOutput details, ParseTaskOutput(output.details));
  details.text_bytes = output.summary->output().size_bytes();
  return consume_task_(output.index, details);
}

absl::StatusOr<std::string> OutputAssembler::AppendTask(const LoadedOutput& output) {
  const proto::TaskSummary& summary = *output.summary;
  if (output.index == consumed_task_count_) {
    ++consumed_task_count_;
    FF_RETURN_IF_ERROR(ConsumeDetails(output));
  }
  if (!encoding_.IsSorted()) encoding_.AddFlagCounts(output.index, summary);
  FF_ASSIGN_OR_RETURN(std::string literal,
                      encoding_.AddTaskHeader(output.index, *output.header, summary));
  if (!encoding_.IsSorted()) return WriteOutput(std::move(literal), output);
  sorted_header_.append(literal).append(output.bytes);
  return "";
}

absl::StatusOr<std::string> OutputAssembler::AppendRange(size_t range_index,
                                                         const LoadedOutput& output) {
  if (range_index == 0) {
    FF_ASSIGN_OR_RETURN(const std::string blocks, encoding_.FinishHeader());
    sorted_header_ += blocks;
    if (encoding_.IsCram()) {
      cram_index_.emplace(sorted_header_.size());
    } else if (encoding_.HasIndex()) {
      FF_RETURN_IF_ERROR(bam_index_.StartIndex(sorted_header_));
    }
  }
  const uint64_t range_bytes = output.summary->output().size_bytes();
  if (cram_index_.has_value()) {
    cram_index_->AddRange(output.details, range_bytes);
  } else if (encoding_.HasIndex()) {
    FF_RETURN_IF_ERROR(bam_index_.AddRange(output.details, range_bytes));
  }
  encoding_.AddFlagCounts(range_index, *output.summary);
  return WriteOutput(range_index == 0 ? sorted_header_ : "", output);
}

absl::StatusOr<std::string> OutputAssembler::WriteOutput(std::string literal,
                                                         const LoadedOutput& output) {
  if (!output.has_bytes) return literal;
  FF_RETURN_IF_ERROR(sink_.WriteBytes(literal));
  FF_RETURN_IF_ERROR(sink_.WriteBytes(output.bytes));
  return "";
}

absl::StatusOr<OutputIndex> OutputAssembler::FinishIndex() {
  if (!encoding_.HasIndex()) return OutputIndex();
  if (cram_index_.has_value()) return OutputIndex{".crai", cram_index_->FinishIndex()};
  FF_ASSIGN_OR_RETURN(std::string content, bam_index_.FinishIndex());
  const bool is_bai = content.starts_with("BAI");
  return OutputIndex{is_bai ? ".bai" : ".csi", std::move(content)};
}

}  // namespace flockfork
