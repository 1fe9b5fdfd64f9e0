#pragma once

#include <sys/types.h>

#include <span>
#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"
#include "genomics/alignments/encoding_request.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// Replaces the flockfork-encode of the running program's installation. Not thread-safe.
void SetEncoderCommand(std::vector<std::string> command);

// One run of flockfork-encode. The destructor kills it.
class EncoderProcess {
 public:
  EncoderProcess() = default;
  EncoderProcess(const EncoderProcess&) = delete;
  EncoderProcess& operator=(const EncoderProcess&) = delete;
  ~EncoderProcess();

  // Converts `input` into `output_fd`, as `request` says. `input` stays open, so
  // that the encoder's error is not hidden by a SIGPIPE of the program.
  absl::Status StartEncoder(const EncodingRequest& request, UniqueFd input, int output_fd,
                            int run_file_fd = -1, std::string_view tagged_reads = {},
                            std::span<const int> reference_fds = {});

  // Makes writes to the input fail once the encoder has exited.
  void CloseInput() { input_.Reset(); }

  // Returns whether the program can still write to the encoder.
  bool IsInputOpen() const;

  // Call it at the end of the output. FailedPrecondition is an error that another run cannot cure.
  // Unavailable is one of this host. Succeeds if no encoder was started.
  absl::Status WaitForExit();

  // Call these after WaitForExit.
  absl::StatusOr<proto::EncodingSummary> ReadSummary() const;
  absl::StatusOr<std::vector<TaskFile>> ReadExtractedFiles() const;

 private:
  pid_t pid_ = 0;
  UniqueFd input_;
  UniqueFd error_file_;
  UniqueFd extracted_files_;
  UniqueFd summary_;
};

// Returns a memory file with `bytes`.
absl::StatusOr<UniqueFd> CreateEncoderInput(std::string_view bytes);

// Runs the encoder on this host for `request`, and returns its output without a BGZF end marker.
absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, std::string_view text,
                                       proto::EncodingSummary* summary = nullptr);
absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, UniqueFd input,
                                       proto::EncodingSummary* summary = nullptr,
                                       std::span<const int> reference_fds = {});
// The two steps of RunEncoder. The first returns a memory file.
absl::StatusOr<UniqueFd> RunEncoderToFile(const EncodingRequest& request, UniqueFd input,
                                          proto::EncodingSummary* summary,
                                          std::span<const int> reference_fds = {});
absl::StatusOr<std::string> ReadEncoderOutput(const EncodingRequest& request,
                                              const UniqueFd& output);

}  // namespace flockfork
