#include "worker/task_runner.h"

#include <absl/strings/ascii.h>
#include <absl/synchronization/mutex.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/file_io.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/time.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/alignments/tagged_reads.h"
#include "genomics/reads/task_payload.h"
#include "guest/malloc_ptr.h"
#include "guest/process_calls.h"
#include "protocol/full_disk_error.h"
#include "protocol/map/channel_protocol.h"
#include "protocol/map/file_log_format.h"
#include "protocol/task_files.h"
#include "protocol/task_protocol.h"
#include "system/procfs.h"
#include "worker/cram_tasks.h"
#include "worker/file_collection.h"
#include "worker/input_pipe.h"
#include "worker/output_tasks.h"
#include "worker/read_file_check.h"
#include "worker/summary_builder.h"

namespace flockfork {
namespace {

using channel_protocol::FileMode;
using channel_protocol::Operation;

constexpr std::chrono::milliseconds kInspectionInterval = 50ms;
constexpr size_t kReadBytes = 128 << 10;  // One block of zstd.
constexpr size_t kLogTailBytes = 4096;    // Holds an aligner's summary.
constexpr size_t kCrashLogBytes = 900;    // ff_fail_task keeps 1,023 bytes.

std::string AbbreviateLog(std::string log, size_t tail_bytes) {
  if (log.size() > tail_bytes) log.replace(0, log.size() - tail_bytes, "...");
  return log;
}

absl::Status CheckOutputSize(size_t encoded_bytes) {
  if (encoded_bytes <= task_protocol::kMaxPayloadBytes) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("the compressed output of one task exceeds the limit of %d MiB",
                      task_protocol::kMaxPayloadBytes >> 20));
}

FileMode GetFileMode(const proto::TaskInput& input) {
  if (input.file_mode() == proto::TaskInput::COLLECT) return FileMode::kCollect;
  return input.file_mode() == proto::TaskInput::MERGE ? FileMode::kMerge : FileMode::kForbid;
}

// A worker serves one job, so it reads this text once.
absl::StatusOr<std::string> LoadParentOutput(const proto::JobSettings& job,
                                             const JobFileClient& client) {
  struct Cache {
    absl::Mutex mutex;
    absl::StatusOr<std::string> text ABSL_GUARDED_BY(mutex);
  };
  static auto* const cache = new Cache;
  const absl::MutexLock lock(&cache->mutex);
  if (!cache->text.ok()) cache->text = LoadBytes(job.parent_output(), client, {.timeout = 1min});
  return cache->text;
}

// One run of the program. The destructor kills its process.
class TaskExecution {
 public:
  explicit TaskExecution(const TaskContext& context) : context_(context) {}

  absl::StatusOr<std::string> RunProgram(std::vector<std::string> texts,
                                         const proto::TaskInput& input) {
    file_mode_ = GetFileMode(input);
    texts_ = std::move(texts);
    if (input.has_align()) summary_.emplace(input);
    FF_RETURN_IF_ERROR(StartProcess(file_mode_, input.read_numbering()));
    if (input.has_encoding()) {
      FF_RETURN_IF_ERROR(StartEncoderProcess(input));
    } else {
      TakeTaggedReads(texts_);  // Of a sample for the split check.
    }
    TimePoint inspection_time = Clock::now() + kInspectionInterval;
    while (process_.IsValid() || stdout_.IsValid() || stderr_.IsValid() || channel_.IsValid()) {
      FF_RETURN_IF_ERROR(HandleEvents());
      if (Clock::now() < inspection_time) continue;
      FF_RETURN_IF_ERROR(InspectRun());
      inspection_time = Clock::now() + kInspectionInterval;
    }
    FF_RETURN_IF_ERROR(CheckForbiddenOutputs());
    if (!crash_reason_.empty()) return MakeCrashError();
    FF_RETURN_IF_ERROR(CheckInputsWereRead());
    FF_ASSIGN_OR_RETURN(output_.read_files, ListReadFiles(file_log_.Get(), start_time_ns_));
    FF_RETURN_IF_ERROR(encoder_process_.WaitForExit());
    FF_ASSIGN_OR_RETURN(std::vector<TaskFile> read_files, encoder_process_.ReadExtractedFiles());
    std::ranges::move(read_files, std::back_inserter(output_.files));
    output_.log_tail = log_tail_;
    output_.has_second_pass = CountPasses(0) > 1;
    FF_ASSIGN_OR_RETURN(const proto::EncodingSummary encoding, encoder_process_.ReadSummary());
    const std::string_view details = encoder_.FinishOutput(std::move(output_));
    FF_RETURN_IF_ERROR(
        CheckOutputSize(details.size() + (summary_ ? summary_->GetStoredBytes() : 0)));
    if (!summary_.has_value()) return std::string(details);
    proto::TaskSummary summary = summary_->FinishSummary(encoding);
    if (encoding.has_cram_input()) {
      FF_RETURN_IF_ERROR(ConvertOutputToCram(context_, input.job().cram(), encoding.cram_input(),
                                             *summary.mutable_output()));
    }
    summary.set_worker_id(context_.worker_id);
    *summary.mutable_details() = EncodeBytes(details, /*should_compress=*/false);
    StoreLargeFields(summary, *context_.access.job_files, std::move(run_file_));
    return summary.SerializeAsString();
  }

 private:
  size_t GetEncodedBytes() const {
    return summary_.has_value() ? summary_->GetStoredBytes() : encoder_.GetEncodedBytes();
  }

  absl::Status StartProcess(FileMode file_mode, const proto::TaskInput::ReadNumbering& request) {
    FF_ASSIGN_OR_RETURN(Pipe pipe, CreateLargePipe());
    FF_ASSIGN_OR_RETURN(SocketPair channel, CreateSocketPair(SOCK_STREAM));
    file_log_.Reset(memfd_create(kTaskFileLogName, MFD_CLOEXEC));
    if (fcntl(file_log_.Get(), F_SETFL, O_APPEND) != 0) {
      return MakeErrnoError("cannot create the log of the task's files");
    }
    SendAll(channel.local.Get(), &file_mode, sizeof file_mode, file_log_.Get());
    const channel_protocol::ReadNumbering numbering{
        request.first_read_ordinal(), request.read_count(), request.batch_base_count(),
        request.new_batch_base_count()};
    SendAll(channel.local.Get(), &numbering, sizeof numbering);
    const uint32_t flags = task_files::kReportChanges |
                           (file_mode == FileMode::kForbid ? 0 : task_files::kPrivateWrites);
    const int process_fd = guest::StartTaskProcess(context_.cluster, pipe.write_end.Get(),
                                                   channel.remote.Get(), flags);
    if (process_fd < 0) return absl::UnavailableError(ff_get_last_error());
    process_.Reset(process_fd);
    stdout_ = std::move(pipe.read_end);
    channel_ = std::move(channel.local);
    return absl::OkStatus();
  }

  // From here on, stdout_ is the output of the encoder.
  absl::Status StartEncoderProcess(const proto::TaskInput& input) {
    const JobFileClient& client = *context_.access.job_files;
    EncodingRequest request = input.encoding();
    FF_ASSIGN_OR_RETURN(*request.mutable_parent_output(), LoadParentOutput(input.job(), client));
    if (request.sort_step() == EncodingRequest::WRITE_RUNS) {
      absl::StatusOr<JobFile> file = client.CreateFile();
      FF_RETURN_IF_ERROR(CheckSortFile(file.status()));
      run_file_ = *std::move(file);
      request.set_min_free_disk_bytes(run_file_->min_free_disk_bytes);
    }
    FF_ASSIGN_OR_RETURN(Pipe pipe, CreateLargePipe());
    return encoder_process_.StartEncoder(request, std::exchange(stdout_, std::move(pipe.read_end)),
                                         pipe.write_end.Get(), run_file_ ? run_file_->fd.Get() : -1,
                                         TakeTaggedReads(texts_));
  }

  absl::Status HandleEvents() {
    std::vector<pollfd> entries{{channel_.Get(), POLLIN},
                                {stdout_.Get(), POLLIN},
                                {stderr_.Get(), POLLIN},
                                {process_.Get(), POLLIN}};
    size_t entry_index = entries.size();
    for (const auto& [input_index, pipe] : pipes_) entries.push_back({pipe.GetWriteFd(), POLLOUT});
    if (TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), kInspectionInterval.count())) < 0) {
      return MakeErrnoError("poll failed");
    }
    for (auto& [input_index, pipe] : pipes_) {
      if (entries[entry_index++].revents != 0) FF_RETURN_IF_ERROR(pipe.WriteText());
    }
    if (entries[0].revents != 0) FF_RETURN_IF_ERROR(ServeRequest());
    if (entries[1].revents != 0) FF_RETURN_IF_ERROR(ReadOutput());
    if (entries[2].revents != 0) CopyLogText();
    return entries[3].revents != 0 ? CollectExitStatus() : absl::OkStatus();
  }

  absl::Status ServeRequest() {
    channel_protocol::Request request;
    UniqueFd attached_fd;
    const int error = ReceiveAll(channel_.Get(), &request, sizeof request, &attached_fd);
    std::string text(error == 0 ? request.text_bytes : 0, '\0');
    if (error != 0 || ReceiveAll(channel_.Get(), text.data(), text.size()) != 0) {
      channel_.Reset();
      return absl::OkStatus();
    }
    switch (request.operation) {
      case Operation::kOpenInput:
        return OpenInput(request.value);
      case Operation::kAttachStatusFile:
        status_file_ = std::move(attached_fd);
        break;
      case Operation::kAttachErrorPipe:
        stderr_ = std::move(attached_fd);
        break;
      case Operation::kAttachForbiddenOutput:
        forbidden_outputs_.emplace_back(std::move(attached_fd), std::move(text));
        break;
      case Operation::kReportNoMatch:
        output_.has_no_match = true;
        break;
      case Operation::kDeferRemoval:
        output_.removals.push_back({request.value, std::move(text)});
        break;
      case Operation::kReportFailure:
        return absl::FailedPreconditionError(text);
    }
    return absl::OkStatus();
  }

  absl::Status OpenInput(size_t input_index) {
    if (input_index >= texts_.size()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program opened input %d, but the job has %d", input_index + 1, texts_.size()));
    }
    FF_ASSIGN_OR_RETURN(Pipe pipe, CreateLargePipe());
    const auto entry = pipes_.emplace(input_index, InputPipe(std::move(pipe), texts_[input_index]));
    SendAll(channel_.Get(), "", 1, entry->second.GetReadFd());  // Fails only after an exit.
    return absl::OkStatus();
  }

  absl::Status ReadOutput() {
    const ssize_t byte_count = read(stdout_.Get(), buffer_.data(), buffer_.size());
    if (byte_count < 0) return MakeErrnoError("cannot read the program's standard output");
    if (byte_count == 0) {
      stdout_.Reset();
      // After the end of its input, the encoder's error can result from a crash of the program.
      return encoder_process_.IsInputOpen() ? encoder_process_.WaitForExit() : absl::OkStatus();
    }
    const std::string_view bytes(buffer_.data(), byte_count);
    summary_.has_value() ? summary_->AppendBytes(bytes) : encoder_.AppendText(bytes);
    return CheckOutputSize(GetEncodedBytes());
  }

  absl::Status CollectExitStatus() {
    const UniqueFd process = std::move(process_);
    const int error = ff_wait_process(process.Get(), &output_.usage, /*timeout_ms=*/-1);
    if (error == -EPERM) return absl::FailedPreconditionError(ff_get_last_error());
    if (error != 0) {
      crash_reason_ = ff_get_last_error();
      return absl::OkStatus();
    }
    return ReceiveFileChanges(process.Get(), file_mode_ == FileMode::kCollect,
                              task_protocol::kMaxPayloadBytes - GetEncodedBytes(), output_);
  }

  void CopyLogText() {
    const ssize_t byte_count = read(stderr_.Get(), buffer_.data(), buffer_.size());
    if (byte_count <= 0) return stderr_.Reset();
    WriteFully(STDERR_FILENO, std::as_bytes(std::span(buffer_).first(byte_count))).IgnoreError();
    log_tail_.append(buffer_.data(), byte_count);
    log_tail_ = AbbreviateLog(std::move(log_tail_), kLogTailBytes);
  }

  absl::Status MakeCrashError() const {
    std::string log_tail = AbbreviateLog(log_tail_, kCrashLogBytes);
    absl::StripTrailingAsciiWhitespace(&log_tail);
    const bool is_host_fault = crash_reason_.find(kFullDiskReason) != std::string::npos;
    return {
        is_host_fault ? absl::StatusCode::kUnavailable : absl::StatusCode::kUnknown,
        absl::StrCat(crash_reason_, log_tail.empty() ? "" : "; its log ends with:\n", log_tail)};
  }

  absl::Status InspectRun() {
    const ssize_t byte_count = pread(status_file_.Get(), buffer_.data(), buffer_.size(), 0);
    if (byte_count > 0) {
      const absl::string_view status_text(buffer_.data(), byte_count);
      context_.record_memory(ParseNumber(FindField(status_text, "RssAnon")) << 10);
    }
    return context_.IsRedundant() ? absl::CancelledError() : absl::OkStatus();
  }

  int64_t CountPasses(size_t input_index) const {
    return std::ranges::count_if(pipes_, [input_index](const auto& entry) {
      return entry.first == input_index && entry.second.HasReachedLastRecord();
    });
  }

  absl::Status CheckForbiddenOutputs() const {
    for (const auto& [file, error_text] : forbidden_outputs_) {
      struct stat status {};
      if (fstat(file.Get(), &status) != 0) return MakeErrnoError("cannot inspect a task's output");
      if (status.st_size != 0) return absl::FailedPreconditionError(error_text);
    }
    return absl::OkStatus();
  }

  absl::Status CheckInputsWereRead() const {
    for (size_t input_index = 0; input_index < texts_.size(); ++input_index) {
      if (CountPasses(input_index) > 0 || texts_[input_index].empty()) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program exited before it had read all records of input %d, so its output is "
          "incomplete",
          input_index + 1));
    }
    return absl::OkStatus();
  }

  const TaskContext& context_;
  const int64_t start_time_ns_ = ReadFileClockNanoseconds();
  TaskOutputEncoder encoder_;
  std::optional<SummaryBuilder> summary_;  // Gets the text instead of encoder_, except in a sample.
  std::optional<JobFile> run_file_;
  std::vector<std::string> texts_;
  std::multimap<size_t, InputPipe> pipes_;  // By input index. A program can open an input again.
  FileMode file_mode_{};
  TaskOutput output_;                                                // Without its text.
  std::vector<std::pair<UniqueFd, std::string>> forbidden_outputs_;  // Each with its error.
  std::vector<char> buffer_ = std::vector<char>(kReadBytes);
  EncoderProcess encoder_process_;
  std::string log_tail_;
  std::string crash_reason_;
  UniqueFd stdout_;
  UniqueFd stderr_;
  UniqueFd channel_;
  UniqueFd status_file_;
  UniqueFd file_log_;
  UniqueFd process_;
};

}  // namespace

absl::StatusOr<std::string> RunAlignTask(const TaskContext& context, const proto::TaskInput& input,
                                         std::vector<std::string> texts) {
  return TaskExecution(context).RunProgram(std::move(texts), input);
}

}  // namespace flockfork
