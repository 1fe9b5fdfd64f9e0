#include "worker/input_pipe.h"

#include <sys/ioctl.h>

namespace flockfork {
namespace {

constexpr int kPipeBytes = 1 << 20;  // The default of fs.pipe-max-size.
constexpr int kFastqLineCount = 4;

// For the first record, npos + 1 wraps to 0.
size_t FindLastRecordOffset(std::string_view text) {
  if (text.starts_with('>')) return text.rfind("\n>") + 1;
  size_t line_end = text.size() - 1;
  for (int index = 0; index < kFastqLineCount; ++index) line_end = text.rfind('\n', line_end - 1);
  return line_end + 1;
}

}  // namespace

absl::StatusOr<Pipe> CreateLargePipe() {
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  fcntl(pipe.write_end.Get(), F_SETPIPE_SZ, kPipeBytes);  // A smaller pipe is only slower.
  return pipe;
}

InputPipe::InputPipe(Pipe pipe, std::string_view text) : pipe_(std::move(pipe)), text_(text) {
  fcntl(GetWriteFd(), F_SETFL, O_NONBLOCK);
}

absl::Status InputPipe::WriteText() {
  const std::string_view remainder = text_.substr(written_bytes_);
  const ssize_t byte_count = write(GetWriteFd(), remainder.data(), remainder.size());
  if (byte_count < 0) {
    return errno == EAGAIN ? absl::OkStatus() : MakeErrnoError("cannot write to an input pipe");
  }
  written_bytes_ += byte_count;
  if (written_bytes_ == text_.size()) pipe_.write_end.Reset();
  return absl::OkStatus();
}

bool InputPipe::HasReachedLastRecord() const {
  int unread_bytes = 0;
  return text_.empty() || (ioctl(GetReadFd(), FIONREAD, &unread_bytes) == 0 &&
                           written_bytes_ - unread_bytes > FindLastRecordOffset(text_));
}

}  // namespace flockfork
