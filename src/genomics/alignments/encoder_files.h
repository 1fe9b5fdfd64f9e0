// The clones of a parent in a container see neither flockfork-encode nor its libraries. That parent
// maps the files, so they are part of its image, and each worker runs copies of them.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// The encoder of the running command's installation.
std::string GetEncoderPath();

// In the command: sends the dynamic linker, the encoder and its libraries.
absl::Status SendEncoderFiles(int socket_fd);

// In the parent: maps the files of SendEncoderFiles.
absl::Status MapEncoderFiles(int socket_fd);

// Returns the command that runs the mapped files, or `encoder_path` if there are none. Thread-safe.
absl::StatusOr<std::vector<std::string>> GetEncoderCommand(const std::string& encoder_path);

}  // namespace flockfork
