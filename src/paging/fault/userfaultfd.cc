#include "paging/fault/userfaultfd.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "memory/userfaultfd_requests.h"

namespace flockfork {
namespace {

// Returns the number of bytes filled, or a negative errno value if the first page failed.
int64_t FillWithinMapping(int fd, AddressRange range, const std::byte* source) {
  if (source == nullptr) {
    uffdio_zeropage request{.range = {range.address, range.size_bytes}};
    if (ioctl(fd, UFFDIO_ZEROPAGE, &request) != 0 && request.zeropage <= 0) return -errno;
    return request.zeropage;
  }
  uffdio_copy request{
      .dst = range.address, .src = reinterpret_cast<uint64_t>(source), .len = range.size_bytes};
  if (ioctl(fd, UFFDIO_COPY, &request) != 0 && request.copy <= 0) return -errno;
  return request.copy;
}

Userfaultfd::Outcome ConvertError(int fd, int64_t error_number) {
  switch (error_number) {
    case EAGAIN:
      return Userfaultfd::Outcome::kBusy;
    case ENOENT:
      // A move that starts during the request also gives ENOENT, before its event has been read.
      return ProbeRegistration(fd, kProbeAddress) == EAGAIN ? Userfaultfd::Outcome::kBusy
                                                            : Userfaultfd::Outcome::kNotRegistered;
    case ESRCH:
      return Userfaultfd::Outcome::kProcessExited;
    default:
      errno = static_cast<int>(error_number);
      return Userfaultfd::Outcome::kFailed;
  }
}

}  // namespace

bool IsAddressSpaceAlive(int fd) {
  // EAGAIN does not outlast the address space: a killed thread withdraws its outstanding event.
  return ProbeRegistration(fd, kProbeAddress) != ESRCH;
}

Userfaultfd::Userfaultfd(UniqueFd fd) : fd_(std::move(fd)) {
  // A fork event's descriptor has the flags of its parent at creation; poll(2) needs O_NONBLOCK.
  fcntl(fd_.Get(), F_SETFL, O_NONBLOCK);
  fcntl(fd_.Get(), F_SETFD, FD_CLOEXEC);
}

bool Userfaultfd::HasMessage() const {
  pollfd entry{.fd = fd_.Get(), .events = POLLIN};
  return poll(&entry, 1, /*timeout=*/0) == 1;
}

absl::StatusOr<std::span<uffd_msg>> Userfaultfd::ReadMessages(std::span<uffd_msg> buffer) const {
  const ssize_t size_bytes = read(fd_.Get(), buffer.data(), buffer.size_bytes());
  if (size_bytes >= 0) return buffer.first(size_bytes / sizeof(uffd_msg));
  if (errno == EAGAIN || errno == EINTR) return buffer.first(0);
  return MakeErrnoError("read(userfaultfd=%d)", fd_.Get());
}

Userfaultfd::FillResult Userfaultfd::Fill(AddressRange range, const std::byte* source) const {
  return FillInSteps(range, [&](AddressRange step) {
    return FillWithinMapping(fd_.Get(), step,
                             source == nullptr ? nullptr : source + (step.address - range.address));
  });
}

Userfaultfd::FillResult Userfaultfd::MapImagePages(AddressRange range) const {
  return FillInSteps(range, [&](AddressRange step) -> int64_t {
    uffdio_continue request{.range = {step.address, step.size_bytes}};
    if (ioctl(fd_.Get(), UFFDIO_CONTINUE, &request) != 0 && request.mapped <= 0) return -errno;
    return request.mapped;
  });
}

Userfaultfd::FillResult Userfaultfd::FillInSteps(
    AddressRange range, absl::FunctionRef<int64_t(AddressRange)> fill) const {
  uint64_t done_bytes = 0;
  uint64_t step_bytes = range.size_bytes;
  // Another process that fills a page of shared memory wakes only its own faults.
  bool has_skipped_page = false;
  const absl::Cleanup wake_skipped_pages = [&] {
    if (has_skipped_page) Wake({range.address, done_bytes});
  };
  while (done_bytes < range.size_bytes) {
    step_bytes = std::min(step_bytes, range.size_bytes - done_bytes);
    const int64_t result = fill({range.address + done_bytes, step_bytes});
    if (result > 0) {
      done_bytes += result;
      step_bytes *= 2;
    } else if (result == -EEXIST) {
      has_skipped_page = true;
      done_bytes += kPageSize;
    } else if (result == -ENOENT && step_bytes > kPageSize) {
      // One request cannot span mappings, and mprotect splits them without an event.
      step_bytes = RoundUp(step_bytes / 2, kPageSize);
    } else {
      return {ConvertError(fd_.Get(), -result), done_bytes};
    }
  }
  return {Outcome::kDone, done_bytes};
}

Userfaultfd::FillResult Userfaultfd::FillMappingWithZeros(AddressRange range) const {
  // A request fails with ENOENT if it extends beyond its mapping.
  int64_t result = 0;
  while ((result = FillWithinMapping(fd_.Get(), range, nullptr)) == -ENOENT &&
         range.size_bytes > kPageSize) {
    range.size_bytes = RoundUp(range.size_bytes / 2, kPageSize);
  }
  if (result == -EEXIST) return {Outcome::kDone, kPageSize};
  if (result < 0) return {ConvertError(fd_.Get(), -result), 0};
  return {Outcome::kDone, static_cast<uint64_t>(result)};
}

void Userfaultfd::Wake(AddressRange range) const {
  uffdio_range request{range.address, range.size_bytes};
  ioctl(fd_.Get(), UFFDIO_WAKE, &request);
}

Userfaultfd::Outcome Userfaultfd::ProbePage(uint64_t address) const {
  const int error_number = ProbeRegistration(fd_.Get(), address);
  const bool is_registered = error_number == EINVAL || IsFileMappingProbeResult(error_number);
  return is_registered ? Outcome::kDone : ConvertError(fd_.Get(), error_number);
}

Userfaultfd::Outcome Userfaultfd::ProbeAnonymousPage(uint64_t address) const {
  const int error_number = ProbeRegistration(fd_.Get(), address);
  if (IsFileMappingProbeResult(error_number)) return Outcome::kFileMapping;
  return error_number == EINVAL ? Outcome::kDone : ConvertError(fd_.Get(), error_number);
}

std::optional<bool> Userfaultfd::ProbeHugePage(uint64_t address) const {
  if (ProbeAnonymousPage(address) != Outcome::kDone) return std::nullopt;
  // The kernel finds a huge page before it reads the source, and a small one only afterwards.
  const int error_number = CopyUnreadablePage(fd_.Get(), address, /*mode=*/0);
  if (error_number != EEXIST && error_number != EFAULT) return std::nullopt;
  return error_number == EEXIST;
}

}  // namespace flockfork
