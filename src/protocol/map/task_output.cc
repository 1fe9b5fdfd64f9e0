#include "protocol/map/task_output.h"

#include <cstring>
#include <nlohmann/json.hpp>

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ff_process_usage, cpu_us, clone_peak_memory_bytes)

namespace flockfork {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Removal, id, path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskFile, path, encoded_content, replaces_host_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileVersion, inode, size_bytes, change_time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryListing, hashes, new_hashes, min_hash, max_hash, inode,
                                   birth_time_ns, worker_start_time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OpenedFile, path, version, checksum, is_listed, listing,
                                   is_link_lookup)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskOutput, text_bytes, removals, files, log_tail, usage,
                                   opened_files, has_no_match, log_file_paths, temporary_files,
                                   has_second_pass)

namespace {

// An output is the size of a zstd frame, that frame, and the other fields of TaskOutput in CBOR.
using FrameSize = uint64_t;

constexpr int kCompressionLevel = 1;

}  // namespace

std::string EncodeOpenedFiles(std::span<const OpenedFile> files) {
  std::string bytes;
  nlohmann::json::to_cbor(std::vector(files.begin(), files.end()), bytes);
  return bytes;
}

absl::StatusOr<std::vector<OpenedFile>> DecodeOpenedFiles(std::string_view bytes) {
  try {
    return nlohmann::json::from_cbor(bytes).get<std::vector<OpenedFile>>();
  } catch (const std::exception& error) {
    return absl::DataLossError(absl::StrCat("a list of opened files is malformed: ", error.what()));
  }
}

absl::StatusOr<TaskOutput> ParseTaskOutput(std::string_view bytes) {
  try {
    FrameSize frame_bytes = 0;
    bytes.copy(reinterpret_cast<char*>(&frame_bytes), sizeof frame_bytes);
    const std::string_view body = bytes.substr(sizeof frame_bytes);
    TaskOutput output = nlohmann::json::from_cbor(body.substr(frame_bytes));
    output.compressed_text = body.substr(0, frame_bytes);
    return output;
  } catch (const std::exception& error) {
    return absl::DataLossError(
        absl::StrCat("a task output of ", bytes.size(), " bytes is malformed: ", error.what()));
  }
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
  encoded_bytes_ = sizeof(FrameSize);
  text_bytes_ = 0;
}

void TaskOutputEncoder::AppendText(std::string_view text) {
  text_bytes_ += text.size();
  CompressText(text, ZSTD_e_continue);
}

std::string_view TaskOutputEncoder::FinishOutput(TaskOutput output) {
  CompressText({}, ZSTD_e_end);
  const FrameSize frame_bytes = encoded_bytes_ - sizeof frame_bytes;
  std::memcpy(buffer_.data(), &frame_bytes, sizeof frame_bytes);
  buffer_.resize(encoded_bytes_);
  output.text_bytes = text_bytes_;
  nlohmann::json::to_cbor(output, buffer_);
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
