// The directory through which a clone executes its host's flockfork-worker, whatever mounts the
// clone has. It holds the programs, their libraries and their dynamic linker.
#pragma once

#include <string>
#include <vector>

namespace flockfork::worker_directory {

inline constexpr char kLinkerName[] = "ld.so";
inline constexpr char kEncoderName[] = "flockfork-encode";
inline constexpr char kCurlLibraryName[] = "libcurl.so.4";
inline constexpr char kCertificatesName[] = "ca-certificates.crt";
// Its arguments are channel_protocol::kVersion, the directory's descriptor and the guest socket.
inline constexpr char kWorkerName[] = "flockfork-worker";

// Returns the command that runs `program_name` with the libraries in `directory`.
inline std::vector<std::string> MakeCommand(const std::string& directory,
                                            const char* program_name) {
  return {directory + "/" + kLinkerName, "--library-path", directory,
          directory + "/" + program_name};
}

}  // namespace flockfork::worker_directory
