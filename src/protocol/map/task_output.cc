#include "protocol/map/task_output.h"

#include "proto/map_task.pb.h"
#include "protocol/map/message_trailer.h"

namespace flockfork {

namespace {

using FileMessages = google::protobuf::RepeatedPtrField<proto::TaskResult::File>;

constexpr int kCompressionLevel = 1;

void MoveFiles(std::vector<TaskFile>& files, FileMessages& messages) {
  for (TaskFile& file : files) {
    proto::TaskResult::File& message = *messages.Add();
    message.set_path(std::move(file.path));
    message.set_encoded_content(std::move(file.encoded_content));
    message.set_replaces_host_file(file.replaces_host_file);
  }
}

void MoveFiles(FileMessages& messages, std::vector<TaskFile>& files) {
  for (proto::TaskResult::File& message : messages) {
    files.push_back({message.path(), std::move(*message.mutable_encoded_content()),
                     message.replaces_host_file()});
  }
}

proto::TaskResult MakeTaskResult(TaskOutput output) {
  proto::TaskResult result;
  result.set_text_bytes(output.text_bytes);
  for (const Removal& removal : output.removals) {
    proto::TaskResult::Removal& message = *result.add_removals();
    message.set_id(removal.id);
    message.set_path(removal.path);
  }
  MoveFiles(output.files, *result.mutable_files());
  MoveFiles(output.temporary_files, *result.mutable_temporary_files());
  result.mutable_log_file_paths()->Add(output.log_file_paths.begin(), output.log_file_paths.end());
  result.set_log_tail(output.log_tail);
  result.set_cpu_us(output.usage.cpu_us);
  result.set_clone_peak_memory_bytes(output.usage.clone_peak_memory_bytes);
  result.set_has_no_match(output.has_no_match);
  result.set_has_second_pass(output.has_second_pass);
  result.set_read_files(std::move(output.read_files));
  return result;
}

}  // namespace

absl::StatusOr<TaskOutput> ParseTaskOutput(std::string_view bytes) {
  FF_ASSIGN_OR_RETURN(auto result, TakeTrailer<proto::TaskResult>(bytes));
  TaskOutput output{
      .compressed_text = bytes,
      .text_bytes = result.text_bytes(),
      .log_tail = result.log_tail(),
      .usage = {result.cpu_us(), result.clone_peak_memory_bytes()},
      .has_no_match = result.has_no_match(),
      .log_file_paths = {result.log_file_paths().begin(), result.log_file_paths().end()},
      .has_second_pass = result.has_second_pass(),
      .read_files = result.read_files()};
  for (const auto& removal : result.removals()) {
    output.removals.push_back({removal.id(), removal.path()});
  }
  MoveFiles(*result.mutable_files(), output.files);
  MoveFiles(*result.mutable_temporary_files(), output.temporary_files);
  return output;
}

absl::Status DecompressText(const TaskOutput& output, std::span<char> text) {
  const size_t result = ZSTD_decompress(text.data(), text.size(), output.compressed_text.data(),
                                        output.compressed_text.size());
  if (result == output.text_bytes) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("a task output does not decompress to text_bytes=",
                                          output.text_bytes, ": ", ZSTD_getErrorName(result)));
}

absl::StatusOr<std::string> DecompressFile(const TaskFile& file) {
  FF_ASSIGN_OR_RETURN(const TaskOutput output, ParseTaskOutput(file.encoded_content));
  std::string content(output.text_bytes, '\0');
  FF_RETURN_IF_ERROR(DecompressText(output, content));
  return content;
}

TaskOutputEncoder::TaskOutputEncoder() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  FF_CHECK(context_ != nullptr);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  StartOutput();
}

void TaskOutputEncoder::StartOutput() {
  ZSTD_CCtx_reset(context_.get(), ZSTD_reset_session_only);
  encoded_bytes_ = 0;
  text_bytes_ = 0;
}

void TaskOutputEncoder::AppendText(std::string_view text) {
  text_bytes_ += text.size();
  CompressText(text, ZSTD_e_continue);
}

std::string_view TaskOutputEncoder::FinishOutput(TaskOutput output) {
  CompressText({}, ZSTD_e_end);
  buffer_.resize(encoded_bytes_);
  output.text_bytes = text_bytes_;
  buffer_ += SerializeTrailer(MakeTaskResult(std::move(output)));
  return buffer_;
}

void TaskOutputEncoder::CompressText(std::string_view text, ZSTD_EndDirective directive) {
  ZSTD_inBuffer input{text.data(), text.size(), 0};
  size_t pending_bytes = 1;
  while (directive == ZSTD_e_end ? pending_bytes > 0 : input.pos < input.size) {
    buffer_.resize(std::max(buffer_.size(), encoded_bytes_ + ZSTD_CStreamOutSize()));
    ZSTD_outBuffer output{buffer_.data(), buffer_.size(), encoded_bytes_};
    pending_bytes = ZSTD_compressStream2(context_.get(), &output, &input, directive);
    FF_CHECK(ZSTD_isError(pending_bytes) == 0);
    encoded_bytes_ = output.pos;
  }
}

}  // namespace flockfork
