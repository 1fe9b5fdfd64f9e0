// Finds memory whose missing pages another process supplies through userfaultfd. Those pages look
// untouched, and a fork(2) child reads them as zeros. See journal/external-pagers.md.
#pragma once

#include <optional>
#include <span>

#include "base/unique_fd.h"
#include "system/procfs.h"

namespace flockfork {

// Asks the kernel which mappings of a guest are registered with a userfaultfd. Unlike smaps, it
// walks no page table, so it is fast enough for the pause.
class RegistrationProbe {
 public:
  // `guest_fd` is a new userfaultfd of process `pid`, or -1. Without a usable one, the probe
  // reports every mapping.
  RegistrationProbe(pid_t pid, int guest_fd);

  bool MayBeRegistered(AddressRange mapping) const;

 private:
  UniqueFd userfaultfd_;
};

struct RegistrationProbes {
  RegistrationProbe guest;
  // For CaptureRequest::parent_pid. Without fork events, a child loses the registrations.
  std::optional<RegistrationProbe> parent;
};

// Whether `mapping` of a paused guest is registered with `userfaultfd`, which is that of
// InheritedMemory, or invalid. Changes nothing.
bool IsPagedByFlockfork(const ProcMapping& mapping, const UniqueFd& userfaultfd);

// Refuses the fork if an external pager supplies one of `candidates`, which are sorted. Reads the
// smaps of the paused process `pid` unless there is no candidate.
absl::Status CheckNoExternalPager(pid_t pid, std::span<const AddressRange> candidates);

}  // namespace flockfork
