#include "cluster/guest_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <sys/ioctl.h>

#include <array>
#include <fstream>

#include "base/procfs.h"
#include "base/status.h"

namespace flockfork {
namespace {

// struct pidfd_info of Linux 6.15, which Debian 12's headers predate.
struct PidfdInfo {
  static constexpr uint64_t kExitMask = 1 << 3;

  uint64_t mask = kExitMask;
  std::array<uint32_t, 13> identifiers{};
  int32_t exit_code = 0;
};
constexpr auto kPidfdGetInfo = _IOWR(0xFF, 11, PidfdInfo);

std::string ReadCommand(pid_t pid) {
  std::string arguments(200, '\0');
  std::ifstream file(absl::StrFormat("/proc/%d/cmdline", pid));
  arguments.resize(file.read(arguments.data(), std::ssize(arguments)).gcount());
  std::ranges::replace(arguments, '\0', ' ');
  // Listings print the command, so it must not carry terminal control sequences.
  std::ranges::replace_if(
      arguments, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return std::string(absl::StripTrailingAsciiWhitespace(arguments));
}

}  // namespace

absl::StatusOr<GuestSummary> SummarizeGuest(pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::string status, ReadProcFile(pid, "status"));
  GuestSummary summary{.name = std::string(FindField(status, "Name")), .command = ReadCommand(pid)};
  for (const char* key : {"VmRSS", "VmSwap"}) {
    uint64_t kibibytes = 0;
    if (absl::SimpleAtoi(absl::StripSuffix(FindField(status, key), "kB"), &kibibytes)) {
      summary.memory_bytes += kibibytes << 10;
    }
  }
  return summary;
}

std::optional<int> ReadExitStatus(pid_t pid, int pidfd) {
  // A zombie's status is the last field of its stat file. The ioctl answers once it is reaped.
  const auto stat = ReadProcFile(pid, "stat");
  if (PidfdInfo info;
      ioctl(pidfd, kPidfdGetInfo, &info) == 0 && (info.mask & PidfdInfo::kExitMask) != 0) {
    return info.exit_code;
  }
  if (int status = 0; stat.ok() && absl::SimpleAtoi(stat->substr(stat->rfind(' ') + 1), &status)) {
    return status;
  }
  return std::nullopt;
}

}  // namespace flockfork
