// flockfork-worker runs the tasks of `flockfork map` on one host. A clone of the program executes
// it, and so the daemon takes it for that clone. See protocol/map/worker_directory.h.
#include <absl/strings/numbers.h>
#include <sys/prctl.h>

#include <span>

#include "base/deadlock_detection.h"
#include "base/standard_descriptors.h"
#include "genomics/alignments/encoder_process.h"
#include "guest/cluster_handle.h"
#include "protocol/map/channel_protocol.h"
#include "protocol/map/control_protocol.h"
#include "protocol/map/worker_directory.h"
#include "storage/http/http_client.h"
#include "worker/worker.h"

namespace flockfork {
namespace {

absl::StatusOr<guest_protocol::ForkGrant> FetchCloneGrant(const char* socket_path) {
  guest::DaemonConnection connection(socket_path);
  guest_protocol::ForkGrant grant;
  int error = connection.Open({.operation = guest_protocol::Operation::kGetCloneGrant});
  if (error == 0) error = connection.ReceiveReply(guest::Deadline(), &grant, sizeof grant);
  if (error != 0) return absl::UnavailableError(ff_get_last_error());
  return grant;
}

// Undoes what execve(2) has kept of the program. All signals stay blocked.
void ResetInheritedState(int directory_fd) {
  close_range(STDERR_FILENO + 1, directory_fd - 1, /*flags=*/0);
  close_range(directory_fd + 1, ~0U, /*flags=*/0);
  ReserveStandardDescriptors();
  prctl(PR_SET_NAME, worker_directory::kWorkerName);  // Otherwise it is the dynamic linker's.
}

absl::Status StartWorker(std::span<char*> arguments) {
  int directory_fd = -1;
  if (arguments.size() != 4 || !absl::SimpleAtoi(arguments[2], &directory_fd)) {
    return absl::InvalidArgumentError("flockfork-worker is an internal program of `flockfork map`");
  }
  if (arguments[1] != absl::StrCat(channel_protocol::kVersion)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("libflockfork_map.so has protocol version %s, but flockfork-worker has %d; "
                        "install the same "
                        "release on every host",
                        arguments[1], channel_protocol::kVersion));
  }
  ResetInheritedState(directory_fd);
  const std::string directory = absl::StrCat("/proc/", getpid(), "/fd/", directory_fd);
  SetEncoderCommand(worker_directory::MakeCommand(directory, worker_directory::kEncoderName));
  SetDefaultCertificatePath(absl::StrCat(directory, "/", worker_directory::kCertificatesName));
  FF_ASSIGN_OR_RETURN(const guest_protocol::ForkGrant grant, FetchCloneGrant(arguments[3]));
  guest::BecomeClone(grant);
  ff_cluster cluster = guest::MakeHandle(grant);
  RunWorker(&cluster);
}

}  // namespace
}  // namespace flockfork

int main(int argc, char** argv) {
  flockfork::DisableDeadlockDetection();
  flockfork::map_protocol::PrintErrorAndExit(flockfork::StartWorker({argv, argv + argc}));
}
