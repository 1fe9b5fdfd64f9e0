#include "checkpoint/memory/external_pager.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "base/pidfd.h"
#include "base/time.h"
#include "checkpoint/refusal.h"
#include "memory/image_mapping.h"
#include "memory/userfaultfd_requests.h"

namespace flockfork {
namespace {

// EAGAIN lasts until the fault handler has read an event of the address space.
constexpr Duration kBusyRetryInterval = 100us;
constexpr int kMaxBusyRetryCount = 1000;

// Like ProbeRegistration, but waits for outstanding events.
int ProbePage(int userfaultfd, uint64_t address) {
  for (int retry_count = 0;; ++retry_count) {
    const int error_number = ProbeRegistration(userfaultfd, address);
    if (error_number != EAGAIN || retry_count == kMaxBusyRetryCount) return error_number;
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
}

// No document promises that UFFDIO_COPY accepts the mappings of another userfaultfd.
bool CanProbeOtherRegistrations() {
  const auto create_userfaultfd = [] {
    return UniqueFd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  };
  const UniqueFd owner = create_userfaultfd();
  const UniqueFd probe = create_userfaultfd();
  const uint64_t address = MapInaccessiblePage();
  const bool is_visible = EnableUserfaultfd(owner.Get()) && EnableUserfaultfd(probe.Get()) &&
                          RegisterWithUserfaultfd(owner.Get(), {address, kPageSize}) &&
                          ProbePage(probe.Get(), address) != ENOENT;
  munmap(reinterpret_cast<void*>(address), kPageSize);  // NOLINT(performance-no-int-to-ptr)
  return is_visible;
}

}  // namespace

RegistrationProbe::RegistrationProbe(pid_t pid, int guest_fd) {
  static const bool kCanProbe = CanProbeOtherRegistrations();
  const absl::StatusOr<UniqueFd> pidfd = OpenPidfd(pid);
  if (!kCanProbe || !pidfd.ok()) return;
  absl::StatusOr<UniqueFd> file = DuplicateRemoteFd(pidfd->Get(), guest_fd);
  // The guest could name a device, which must get no request from the daemon.
  if (file.ok() &&
      ReadProcLink(getpid(), absl::StrCat("fd/", file->Get())).value_or("") ==
          "anon_inode:[userfaultfd]" &&
      EnableUserfaultfd(file->Get())) {
    userfaultfd_ = *std::move(file);
  }
}

bool RegistrationProbe::MayBeRegistered(AddressRange mapping) const {
  return !userfaultfd_.IsValid() || ProbePage(userfaultfd_.Get(), mapping.address) != ENOENT;
}

bool IsPagedByFlockfork(const ProcMapping& mapping, const UniqueFd& userfaultfd) {
  if (!userfaultfd.IsValid()) return false;
  const int error_number = ProbePage(userfaultfd.Get(), mapping.range.address);
  const bool is_file_mapping = IsFileMappingProbeResult(error_number);
  if (!is_file_mapping && error_number != EINVAL) return false;
  // Only a registration in the present mode changes nothing.
  uint64_t mode = is_file_mapping ? kFileMappingRegisterMode : UFFDIO_REGISTER_MODE_MISSING;
  if (mapping.name == kImageMappingName) mode |= UFFDIO_REGISTER_MODE_MINOR;
  return RegisterWithUserfaultfd(userfaultfd.Get(), {mapping.range.address, kPageSize}, mode);
}

absl::Status CheckNoExternalPager(pid_t pid, std::span<const AddressRange> candidates) {
  if (candidates.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::vector<ProcMapping> mappings, ReadMappings(pid, "smaps"));
  for (const ProcMapping& mapping : mappings) {
    // Registration for write protection alone leaves the contents to the kernel.
    if ((mapping.HasFlag("um") || mapping.HasFlag("ui")) &&
        std::ranges::binary_search(candidates, mapping.range.address, {}, &AddressRange::address)) {
      return MakeRefusal("%s is registered with a userfaultfd; unregister it before ff_fork",
                         mapping.Describe());
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
