// Times capture and restore without a network. Usage: capture_benchmark PROGRAM [ARG...]
//
// It stands in for flockforkd. For each ff_fork of PROGRAM it captures the process, runs one clone
// to its exit, reads the whole image, prints a line of JSON, and fails the call with -ECANCELED.

#include <absl/strings/str_join.h>
#include <spawn.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <optional>

#include "base/deadlock_detection.h"
#include "base/pidfd.h"
#include "base/socket_io.h"
#include "base/unix_server.h"
#include "direct_pager.h"
#include "protocol/guest_protocol.h"
#include "restore/clone_process.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

struct GrantReply {
  guest_protocol::Reply header{.payload_bytes = sizeof(guest_protocol::ForkGrant)};
  guest_protocol::ForkGrant grant{.fork_id = "0", .member_id = 1, .clone_count = 1, .attempt = 1};
};

double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Returns the read rate in GB/s, over at most 4 GiB in blocks of 64 KiB.
absl::StatusOr<double> MeasureReadRate(Snapshot& snapshot) {
  constexpr uint64_t kBlockPages = 16;
  constexpr uint64_t kMaxPageCount = uint64_t{1} << 20;
  std::vector<std::byte> block(kBlockPages * kPageSize);
  const uint64_t page_count = std::min(
      kMaxPageCount, RoundDown(snapshot.GetDescriptor().layout().page_count(), kBlockPages));
  const TimePoint start = Clock::now();
  for (PageIndex page = 0; page < page_count; page += kBlockPages) {
    FF_RETURN_IF_ERROR(snapshot.ReadPages(page, block));
  }
  return static_cast<double>(page_count * kPageSize) / ToMilliseconds(Clock::now() - start) / 1e6;
}

// Returns JSON that counts `addresses` by the name of the parent's mapping.
std::string CountByMapping(const std::vector<uint64_t>& addresses, pid_t pid) {
  std::map<std::string, int> counts;
  for (const ProcMapping& mapping :
       ReadMappings(pid, "maps").value_or(std::vector<ProcMapping>())) {
    for (const uint64_t address : addresses) {
      if (address - mapping.range.address >= mapping.range.size_bytes) continue;
      ++counts[absl::StrCat(std::filesystem::path(mapping.name).filename().string(), " ",
                            mapping.protection)];
    }
  }
  return absl::StrCat("{",
                      absl::StrJoin(counts, ", ",
                                    [](std::string* text, const auto& entry) {
                                      absl::StrAppend(text, "\"", entry.first,
                                                      "\": ", entry.second);
                                    }),
                      "}");
}

// Returns fields of the JSON line.
absl::StatusOr<std::string> RunClone(const std::shared_ptr<Snapshot>& snapshot, pid_t parent_pid) {
  std::optional<DirectPager> pager;
  const auto attach_pager = [&](CloneUserfaultfds userfaultfds, pid_t /*pid*/, int /*kill_pidfd*/) {
    pager.emplace(std::move(userfaultfds.memory), *snapshot);
    return absl::OkStatus();
  };
  const TimePoint start = Clock::now();
  FF_ASSIGN_OR_RETURN(const auto clone, CloneProcess::CreateNamespaces());
  const TimePoint restore_start = Clock::now();
  FF_RETURN_IF_ERROR(clone->Restore({snapshot->GetDescriptor(), STDERR_FILENO, STDERR_FILENO,
                                     Clock::now() + 1min, attach_pager, snapshot}));
  const TimePoint restore_end = Clock::now();
  const size_t restore_miss_count = pager->GetMissedAddresses().size();
  const GrantReply reply;
  FF_RETURN_IF_ERROR(clone->Release(std::as_bytes(std::span(&reply, 1))));
  const int wait_status = clone->WaitForExit();
  return absl::StrFormat(
      R"("namespaces_ms": %.2f, "restore_ms": %.2f, "wait_status": %d, "restore_misses": %d, "misses": %s)",
      ToMilliseconds(restore_start - start), ToMilliseconds(restore_end - restore_start),
      wait_status, restore_miss_count, CountByMapping(pager->GetMissedAddresses(), parent_pid));
}

absl::Status MeasureFork(int connection_fd, const PeerIdentity& guest) {
  guest_protocol::Request request;
  if (ReceiveAll(connection_fd, &request, sizeof request) != 0 ||
      request.operation != guest_protocol::Operation::kFork) {
    return absl::CancelledError("capture_benchmark serves only ff_fork");
  }
  std::string payload(request.payload_bytes, '\0');
  ReceiveAll(connection_fd, payload.data(), payload.size());
  const GrantReply reply;
  SendAll(connection_fd, &reply, sizeof reply);

  const TimePoint start = Clock::now();
  FF_ASSIGN_OR_RETURN(
      const std::shared_ptr<Snapshot> snapshot,
      Snapshot::Capture(
          {.connection_fd = connection_fd, .guest = guest, .deadline = start + 1min}));
  const Duration capture_duration = Clock::now() - start;
  FF_ASSIGN_OR_RETURN(const std::string clone_fields, RunClone(snapshot, guest.pid));
  FF_ASSIGN_OR_RETURN(const double read_rate, MeasureReadRate(*snapshot));
  const proto::Descriptor& descriptor = snapshot->GetDescriptor();
  uint64_t startup_page_count = 0;
  for (const auto& run : descriptor.layout().startup_runs()) startup_page_count += run.page_count();
  absl::PrintF(R"({"pause_ms": %.2f, "copy_ms": %.2f, "capture_ms": %.2f, "descriptor_bytes": %d, )"
               R"("startup_pages": %d, "read_gb_per_s": %.2f, %s})"
               "\n",
               ToMilliseconds(snapshot->GetPauseDuration()),
               ToMilliseconds(snapshot->GetCopyDuration()), ToMilliseconds(capture_duration),
               descriptor.ByteSizeLong(), startup_page_count, read_rate, clone_fields);
  std::fflush(stdout);
  return absl::CancelledError("capture_benchmark has measured the fork");
}

void ServeConnection(UniqueFd connection, const PeerIdentity& guest) {
  const absl::Status status = MeasureFork(connection.Get(), guest);
  const guest_protocol::Reply reply{
      .error = absl::IsCancelled(status) ? -ECANCELED : -EIO,
      .payload_bytes = static_cast<uint32_t>(status.message().size())};
  SendAll(connection.Get(), &reply, sizeof reply);
  SendAll(connection.Get(), status.message().data(), status.message().size());
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  flockfork::DisableDeadlockDetection();
  const std::string socket_path = absl::StrCat("/tmp/flockfork-capture-", getpid(), ".sock");
  const auto server = flockfork::UnixServer::Start(socket_path, flockfork::ServeConnection);
  setenv(flockfork::guest_protocol::kSocketPathVariable, socket_path.c_str(), 1);
  pid_t pid = 0;
  int status = EXIT_FAILURE;
  if (argument_count < 2 || !server.ok() ||
      posix_spawnp(&pid, arguments[1], nullptr, nullptr, &arguments[1], environ) != 0) {
    std::fputs("usage, as root: capture_benchmark PROGRAM [ARG...]\n", stderr);
  } else {
    // A waitpid(2) that is in progress during a capture would consume the guest's ptrace stops.
    const flockfork::UniqueFd pidfd = flockfork::OpenPidfd(pid).value();
    pollfd process_exit{.fd = pidfd.Get(), .events = POLLIN};
    poll(&process_exit, 1, -1);
    waitpid(pid, &status, 0);
  }
  unlink(socket_path.c_str());
  return status == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
