#include "worker/task_filters.h"

#include <absl/strings/match.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "protocol/task_protocol.h"
#include "worker/file_collection.h"
#include "worker/input_pipe.h"
#include "worker/interleaved_reads.h"
#include "worker/process_log.h"

namespace flockfork {
namespace {

constexpr int kInspectionIntervalMs = 50;
constexpr size_t kReadBytes = 256 << 10;
// The worker holds a filter's output in memory.
constexpr size_t kMaxAddedBytes = size_t{1} << 30;

// One run of a filter. The destructor kills its processes.
class FilterProcess {
 public:
  FilterProcess(const TaskContext& context, const char* option_name)
      : context_(context), option_name_(option_name), daemon_(context.cluster->grant.socket_path) {}

  // Returns the filter's standard output. Sets the files and the usage of `output`.
  absl::StatusOr<std::string> RunFilter(proto::FilterCall call, std::string_view text,
                                        TaskOutput& output) {
    FF_ASSIGN_OR_RETURN(Pipe pipe, CreateLargePipe());
    InputPipe input(std::move(pipe), text);
    call.set_stdin_fd(input.GetReadFd());
    FF_RETURN_IF_ERROR(StartProcess(std::move(call)));
    while (stdout_.IsValid() || stderr_.IsValid() || !has_exited_) {
      FF_RETURN_IF_ERROR(HandleEvents(input, output));
      if (context_.IsRedundant()) return absl::CancelledError();
      if (text_.size() <= text.size() + kMaxAddedBytes) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s has added more than %d MiB to one task", option_name_, kMaxAddedBytes >> 20));
    }
    if (!crash_reason_.empty()) return log_.MakeCrashError(crash_reason_);
    if (!input.HasReachedLastRecord()) {
      return absl::FailedPreconditionError(
          absl::StrCat(option_name_,
                       " exited before it had read all of its standard input, so its output is "
                       "incomplete"));
    }
    if (daemon_.Send("", 1) != 0) return absl::UnavailableError(ff_get_last_error());
    FF_RETURN_IF_ERROR(ReceiveFileChanges(daemon_.GetFd(), /*keeps_temporary_files=*/false,
                                          task_protocol::kMaxPayloadBytes, output));
    return std::move(text_);
  }

 private:
  absl::Status StartProcess(proto::FilterCall call) {
    FF_ASSIGN_OR_RETURN(Pipe output, CreateLargePipe());
    FF_ASSIGN_OR_RETURN(Pipe errors, CreatePipe());
    call.set_stdout_fd(output.write_end.Get());
    call.set_stderr_fd(errors.write_end.Get());
    stdout_ = std::move(output.read_end);
    stderr_ = std::move(errors.read_end);
    const std::string payload = call.SerializeAsString();
    guest_protocol::Request request =
        guest::MakeRequest(context_.cluster->grant, guest_protocol::Operation::kStartFilter);
    request.payload_bytes = payload.size();
    int error = daemon_.Open(request);
    if (error == 0) error = daemon_.Send(payload.data(), payload.size());
    while (error == 0 && !daemon_.WaitUntilReadable(guest::Deadline(kInspectionIntervalMs))) {
      if (context_.IsRedundant()) return absl::CancelledError();
    }
    if (error == 0) error = daemon_.ReceiveReply(guest::Deadline());
    if (error == 0) return absl::OkStatus();
    const std::string message =
        absl::StrCat("cannot start ", option_name_, ": ", ff_get_last_error());
    return error == -EPERM ? absl::FailedPreconditionError(message)
                           : absl::UnavailableError(message);
  }

  absl::Status HandleEvents(InputPipe& input, TaskOutput& output) {
    std::array<pollfd, 4> entries{{{input.GetWriteFd(), POLLOUT},
                                   {stdout_.Get(), POLLIN},
                                   {stderr_.Get(), POLLIN},
                                   {has_exited_ ? -1 : daemon_.GetFd(), POLLIN}}};
    if (TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), kInspectionIntervalMs)) < 0) {
      return MakeErrnoError("poll failed");
    }
    if (entries[0].revents != 0) FF_RETURN_IF_ERROR(input.WriteText());
    if (entries[1].revents != 0) FF_RETURN_IF_ERROR(ReadOutput());
    if (entries[2].revents != 0) log_.CopyText(stderr_);
    if (entries[3].revents != 0) CollectExitStatus(output);
    return absl::OkStatus();
  }

  absl::Status ReadOutput() {
    const ssize_t byte_count = read(stdout_.Get(), buffer_.data(), buffer_.size());
    if (byte_count < 0) return MakeErrnoError("cannot read the output of %s", option_name_);
    if (byte_count == 0) stdout_.Reset();
    text_.append(buffer_.data(), byte_count);
    return absl::OkStatus();
  }

  void CollectExitStatus(TaskOutput& output) {
    has_exited_ = true;
    guest_protocol::ProcessUsage usage;
    if (daemon_.ReceiveReply(guest::Deadline(), &usage, sizeof usage) != 0) {
      crash_reason_ = absl::StrCat(option_name_, ": ", ff_get_last_error());
      return;
    }
    output.usage.cpu_us = usage.cpu_us;
    context_.record_memory(daemon_.GetReply().value);
  }

  const TaskContext& context_;
  const char* const option_name_;
  guest::DaemonConnection daemon_;
  UniqueFd stdout_;
  UniqueFd stderr_;
  std::vector<char> buffer_ = std::vector<char>(kReadBytes);
  std::string text_;
  ProcessLog log_;
  bool has_exited_ = false;
  std::string crash_reason_;
};

uint64_t CountReads(const std::string& text) {
  constexpr int kFastqLineCount = 4;
  if (!text.starts_with('>')) return std::ranges::count(text, '\n') / kFastqLineCount;
  uint64_t read_count = 0;
  for (size_t offset = 0; offset != std::string::npos; offset = text.find("\n>", offset + 1)) {
    ++read_count;
  }
  return read_count;
}

// fastp --interleaved_in pairs reads by their position, and drops an odd last one. A collated lane
// ends with its reads without a mate, which that would pair with each other or lose.
bool MustWithholdSingleReads(const proto::TaskInput& input) {
  proto::FilterSet filters;
  return input.reads_size() == 1 &&
         std::any_of(input.reads(0).segments().begin(), input.reads(0).segments().end(),
                     [](const auto& segment) { return segment.has_collated_text(); }) &&
         filters.ParseFromString(input.filters().plan().filter_set()) &&
         absl::StrContains(filters.input_command(), "--interleaved_in");
}

}  // namespace

absl::StatusOr<std::string> TaskFilters::RunFilter(bool is_output_filter, std::string_view text) {
  const char* const option_name = is_output_filter ? "--output-filter" : "--input-filter";
  proto::FilterCall call;
  call.set_filter_set(input_.filters().plan().filter_set());
  call.set_uses_submitter_files(input_.filters().uses_submitter_files());
  call.set_is_output_filter(is_output_filter);
  TaskOutput output;
  FF_ASSIGN_OR_RETURN(std::string filtered_text,
                      FilterProcess(context_, option_name).RunFilter(call, text, output));
  cpu_us_ += output.usage.cpu_us;
  FF_RETURN_IF_ERROR(KeepFiles(option_name, std::move(output.files)));
  return filtered_text;
}

absl::Status TaskFilters::KeepFiles(const char* option_name, std::vector<TaskFile> files) {
  const proto::FilterPlan& plan = input_.filters().plan();
  for (TaskFile& file : files) {
    if (input_.file_mode() == proto::TaskInput::COLLECT ||
        std::ranges::count(plan.fastp_report_paths(), file.path) > 0) {
      // Files would make a sample without output count as informative.
      if (input_.has_align()) files_.push_back(std::move(file));
    } else if (std::ranges::count(plan.discarded_paths(), file.path) == 0) {
      return absl::FailedPreconditionError(absl::StrCat(
          option_name, " writes to ", file.path,
          ", where the clones' output would be lost; --collect-directory DIR keeps each task's "
          "files, and the clones' logs have the filter's standard error"));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> TaskFilters::FilterInput(std::vector<std::string>& texts) {
  FF_ASSIGN_OR_RETURN(InterleavedReads reads,
                      InterleavedReads::Create(texts, MustWithholdSingleReads(input_)));
  // See CutOptions::adds_blank_lines.
  const bool has_blank_line = texts.at(0).starts_with('>') && texts[0].ends_with("\n\n");
  texts.clear();
  FF_ASSIGN_OR_RETURN(const std::string text,
                      RunFilter(/*is_output_filter=*/false, reads.TakeText()));
  FF_ASSIGN_OR_RETURN(
      texts,
      reads.SplitText(
          text,
          /*restores_order=*/input_.filters().plan().input_filter().has_only_known_programs()));
  for (std::string& input_text : texts) {
    if (has_blank_line && input_text.starts_with('>')) input_text += '\n';
  }
  return CountReads(texts[0]) * texts.size();
}

absl::StatusOr<std::string> TaskFilters::FilterOutput(std::string_view text) {
  return RunFilter(/*is_output_filter=*/true, text);
}

absl::StatusOr<std::string> TaskFilters::RunSample(const std::vector<std::string>& texts) {
  std::string text;
  if (input_.filters().filters_output()) {
    FF_ASSIGN_OR_RETURN(text, FilterOutput(texts.at(0)));
  } else {
    std::vector<std::string> filtered_texts = texts;
    FF_RETURN_IF_ERROR(FilterInput(filtered_texts).status());
    FF_ASSIGN_OR_RETURN(InterleavedReads reads, InterleavedReads::Create(filtered_texts));
    text = reads.TakeText();
  }
  TaskOutputEncoder encoder;
  encoder.AppendText(text);
  return std::string(encoder.FinishOutput({}));
}

void TaskFilters::CompleteOutput(TaskOutput& output) {
  output.usage.cpu_us += cpu_us_;
  std::ranges::move(files_, std::back_inserter(output.files));
}

}  // namespace flockfork
