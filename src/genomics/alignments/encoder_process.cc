#include "genomics/alignments/encoder_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <array>
#include <csignal>

#include "base/file_io.h"
#include "base/installation.h"
#include "base/subprocess.h"
#include "base/text_file.h"
#include "protocol/map/worker_directory.h"

namespace flockfork {
namespace {

std::vector<std::string>& GetEncoderCommand() {
  static auto* const command =
      new std::vector<std::string>{GetProgramDirectory() / worker_directory::kEncoderName};
  return *command;
}

absl::StatusOr<std::string> ReadMemoryFile(const UniqueFd& file) {
  std::string bytes(std::max<off_t>(lseek(file.Get(), 0, SEEK_END), 0), '\0');
  FF_RETURN_IF_ERROR(ReadFullyAt(file.Get(), 0, std::as_writable_bytes(std::span(bytes))).status());
  return bytes;
}

}  // namespace

void SetEncoderCommand(std::vector<std::string> command) {
  GetEncoderCommand() = std::move(command);
}

EncoderProcess::~EncoderProcess() {
  if (pid_ != 0) kill(pid_, SIGKILL);
  WaitForExit().IgnoreError();
}

absl::Status EncoderProcess::StartEncoder(const EncodingRequest& request, UniqueFd input,
                                          int output_fd, int run_file_fd,
                                          std::string_view tagged_reads,
                                          std::span<const int> reference_fds) {
  std::vector<std::string> command = GetEncoderCommand();
  input_ = std::move(input);
  error_file_.Reset(memfd_create("encoder-errors", MFD_CLOEXEC));
  extracted_files_.Reset(memfd_create("extracted-files", MFD_CLOEXEC));
  summary_.Reset(memfd_create("encoding-summary", MFD_CLOEXEC));
  const UniqueFd request_file(memfd_create("encoding-request", MFD_CLOEXEC));
  if (!error_file_.IsValid() || !extracted_files_.IsValid() || !summary_.IsValid() ||
      !request_file.IsValid())
    return MakeErrnoError("memfd_create failed");
  if (!request.SerializeToFileDescriptor(request_file.Get()) ||
      lseek(request_file.Get(), 0, SEEK_SET) != 0) {
    return MakeErrnoError("cannot write the request for flockfork-encode");
  }
  const UniqueFd reads_file(memfd_create("tagged-reads", MFD_CLOEXEC));
  if (!reads_file.IsValid()) return MakeErrnoError("memfd_create failed");
  FF_RETURN_IF_ERROR(WriteFully(reads_file.Get(), std::as_bytes(std::span(tagged_reads))));
  const int end_fd = kFirstReferenceFd + static_cast<int>(reference_fds.size());
  std::vector<UniqueFd> reference_files;
  for (const int fd : reference_fds) {
    if (!reference_files.emplace_back(fcntl(fd, F_DUPFD_CLOEXEC, end_fd)).IsValid()) {
      return MakeErrnoError("cannot pass %d files of --reference", reference_fds.size());
    }
  }

  // An inherited SIG_IGN would discard the exit status.
  signal(SIGCHLD, SIG_DFL);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_.Get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_fd, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_file_.Get(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, request_file.Get(), kEncodingRequestFd);
  // Copies, since the previous actions can replace the originals.
  const UniqueFd extracted_files(fcntl(extracted_files_.Get(), F_DUPFD_CLOEXEC, kRunFileFd));
  const UniqueFd reads(fcntl(reads_file.Get(), F_DUPFD_CLOEXEC, kRunFileFd));
  const UniqueFd summary(fcntl(summary_.Get(), F_DUPFD_CLOEXEC, kRunFileFd));
  const UniqueFd run_file(fcntl(run_file_fd, F_DUPFD_CLOEXEC, kRunFileFd));
  posix_spawn_file_actions_adddup2(&actions, extracted_files.Get(), kExtractedFilesFd);
  posix_spawn_file_actions_adddup2(&actions, reads.Get(), kTaggedReadsFd);
  posix_spawn_file_actions_adddup2(&actions, summary.Get(), kSummaryFd);
  if (run_file.IsValid()) posix_spawn_file_actions_adddup2(&actions, run_file.Get(), kRunFileFd);
  if (!run_file.IsValid()) posix_spawn_file_actions_addclose(&actions, kRunFileFd);
  for (int target_fd = kFirstReferenceFd; const UniqueFd& file : reference_files) {
    posix_spawn_file_actions_adddup2(&actions, file.Get(), target_fd++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, end_fd);
  std::vector<char*> arguments(command.size() + 1);
  for (size_t index = 0; index < command.size(); ++index) arguments[index] = command[index].data();
  // A heap on huge pages that never shrinks avoids most of the encoder's page faults.
  std::string tunables =
      "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=0x2000000:"
      "glibc.malloc.trim_threshold=0x10000000";
  // It has neither the program's LD_PRELOAD nor its library path.
  const std::array<char*, 2> environment{tunables.data()};
  const int error_number =
      posix_spawn(&pid_, arguments[0], &actions, nullptr, arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  return absl::ErrnoToStatus(error_number, "cannot start " + command.back());
}

bool EncoderProcess::IsInputOpen() const {
  pollfd hangup{.fd = input_.Get()};
  return input_.IsValid() && poll(&hangup, 1, /*timeout=*/0) == 0;
}

absl::Status EncoderProcess::WaitForExit() {
  constexpr size_t kMaxErrorBytes = 2048;
  const pid_t pid = std::exchange(pid_, 0);
  int wait_status = 0;
  if (pid != 0 && TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) < 0) {
    return MakeErrnoError("waitpid for flockfork-encode failed");
  }
  if (wait_status == 0) return absl::OkStatus();
  std::array<char, kMaxErrorBytes> buffer{};
  FF_ASSIGN_OR_RETURN(const size_t error_bytes,
                      ReadFullyAt(error_file_.Get(), 0, std::as_writable_bytes(std::span(buffer))));
  const std::string errors =
      absl::StrReplaceAll(absl::StripAsciiWhitespace({buffer.data(), error_bytes}), {{"\n", "; "}});
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == EXIT_FAILURE) {
    return absl::FailedPreconditionError(errors);
  }
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == EX_UNAVAILABLE) {
    return absl::UnavailableError(errors);
  }
  return absl::UnknownError(absl::StrCat("flockfork-encode ", DescribeWaitStatus(wait_status),
                                         errors.empty() ? "" : ": ", errors));
}

absl::StatusOr<std::vector<TaskFile>> EncoderProcess::ReadExtractedFiles() const {
  FF_ASSIGN_OR_RETURN(const std::string bytes, ReadMemoryFile(extracted_files_));
  if (bytes.empty()) return std::vector<TaskFile>();
  FF_ASSIGN_OR_RETURN(TaskOutput output, ParseTaskOutput(bytes));
  return std::move(output.files);
}

absl::StatusOr<proto::EncodingSummary> EncoderProcess::ReadSummary() const {
  FF_ASSIGN_OR_RETURN(const std::string bytes, ReadMemoryFile(summary_));
  if (proto::EncodingSummary summary; summary.ParseFromString(bytes)) return summary;
  return absl::UnknownError("the summary of flockfork-encode is invalid");
}

absl::StatusOr<UniqueFd> CreateEncoderInput(std::string_view bytes) {
  UniqueFd input(memfd_create("encoder-input", MFD_CLOEXEC));
  if (!input.IsValid()) return MakeErrnoError("memfd_create failed");
  FF_RETURN_IF_ERROR(WriteFullyAt(input.Get(), 0, std::as_bytes(std::span(bytes))));
  return input;
}

absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, std::string_view text,
                                       proto::EncodingSummary* summary) {
  FF_ASSIGN_OR_RETURN(UniqueFd input, CreateEncoderInput(text));
  return RunEncoder(request, std::move(input), summary);
}

absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, UniqueFd input,
                                       proto::EncodingSummary* summary,
                                       std::span<const int> reference_fds) {
  FF_ASSIGN_OR_RETURN(const UniqueFd output,
                      RunEncoderToFile(request, std::move(input), summary, reference_fds));
  return ReadEncoderOutput(request, output);
}

absl::StatusOr<std::string> ReadEncoderOutput(const EncodingRequest& request,
                                              const UniqueFd& output) {
  FF_ASSIGN_OR_RETURN(std::string bytes, ReadMemoryFile(output));
  if (request.format() != EncodingRequest::TEXT) bytes.resize(bytes.size() - kBgzfEndMarker.size());
  return bytes;
}

absl::StatusOr<UniqueFd> RunEncoderToFile(const EncodingRequest& request, UniqueFd input,
                                          proto::EncodingSummary* summary,
                                          std::span<const int> reference_fds) {
  UniqueFd output(memfd_create("encoder-output", MFD_CLOEXEC));
  if (!output.IsValid()) return MakeErrnoError("memfd_create failed");
  EncoderProcess process;
  FF_RETURN_IF_ERROR(process.StartEncoder(request, std::move(input), output.Get(),
                                          /*run_file_fd=*/-1, /*tagged_reads=*/{}, reference_fds));
  process.CloseInput();
  FF_RETURN_IF_ERROR(process.WaitForExit());
  if (summary != nullptr) {
    FF_ASSIGN_OR_RETURN(*summary, process.ReadSummary());
  }
  return output;
}

}  // namespace flockfork
