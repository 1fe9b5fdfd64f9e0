#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace flockfork {

inline constexpr size_t kMaxInputCount = 2;

// What happens when a process opens an input.
enum class InputPolicy {
  kForkAtOpen,
  kForkAtRead,
  kProvideEmptyFile,  // For a wrapper that only detects the compression: tasks are plain text.
  kProvideRealFile,
  kRefuse,
};

// What the shim does in one process. The command selects it from the profiles and its options.
struct ProcessPolicy {
  InputPolicy input_policy = InputPolicy::kForkAtOpen;
  std::string refusal_reason;  // Set for kRefuse.
  // Files with a matching base name are logs. What a clone writes to them goes to its own log.
  std::vector<std::string> log_file_patterns;
  // Those of log_file_patterns whose files --collect-directory keeps instead.
  std::vector<std::string> collected_log_patterns;
  std::vector<std::string> merged_file_paths;  // Absolute. Empty unless the process can be forked.
  // How to make the program write its output to standard output.
  std::string stdout_advice =
      "write there directly, pass {} as an argument to the last program of a pipeline, name log "
      "files with --log-file, and create temporary files with mktemp";
  // A profile vouches for the arguments, so the process reaches its fork point with the standard
  // output that it started with.
  bool is_split_safe = false;
  // The aligner's own wrapper reads standard output, because of an option in stdout_advice.
  bool has_wrapper_pipe = false;
  // An exit status that only means that the program has selected no record of its task.
  int no_match_exit_status = 0;
  // If not empty, the process starts again with these after argv[0].
  std::vector<std::string> replacement_arguments;
  // An argument is an input, or the process opens one. Otherwise it has to ask again when it does.
  bool has_input = false;
};

// Whole records for one run of the program: one text for each input.
using InputTexts = std::vector<std::string>;

struct ShimInput {
  std::string argument;  // What replaced the placeholder in the command.
  std::string absolute_path;
  // Set if the command also names the file literally, as its reference. Only opens of `argument`
  // are then opens of the input. Otherwise any path to the file is.
  bool is_matched_by_spelling = false;
  bool is_substitute = false;  // See protocol/map/substitute_path.h.
  // These identify the file on every host. A device number does not, because each client of a
  // network file system assigns its own.
  uint64_t inode = 0;
  int64_t size_bytes = 0;
  int64_t modify_time_seconds = 0;
  std::string canonical_path;
};

// Passed from the command to the shim in each process of the program, through the environment.
struct ShimConfig {
  std::vector<ShimInput> inputs;
  std::string socket_path;
  uint64_t stdout_device = 0;
  uint64_t stdout_inode = 0;
  std::string working_directory;  // Of the command.
};

// Sets the environment variable of the calling process. Not thread-safe.
void ExportShimConfig(const ShimConfig& config);

// Returns std::nullopt if the variable is absent, malformed or of another version.
std::optional<ShimConfig> ImportShimConfig();

// The payloads of map/control_protocol.h. Decoding needs bytes of the same protocol version.
std::string EncodePolicy(const ProcessPolicy& policy);
ProcessPolicy DecodePolicy(std::string_view bytes);

}  // namespace flockfork
