#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "base/page.h"
#include "base/time.h"
#include "memory/inherited_memory.h"
#include "proto/records.pb.h"

namespace flockfork {

// Gets the CPU time that a fault thread has used since the previous call, and returns the time for
// which that thread should wait. A waiting thread calls it again at intervals.
using CpuThrottle = std::function<Duration(Duration cpu_time)>;

// Serves the page faults of one clone and of its fork(2) descendants. Thread-safe.
class CloneMemory {
 public:
  // Kills the clone's PID namespace, without waiting. No callback runs afterwards. Must not be
  // called from the failure callback.
  virtual ~CloneMemory() = default;

  // Asks for the image pages behind `range`, which needs no alignment. Affects speed only.
  virtual void Prefetch(AddressRange range) = 0;

  // Installs zeros for the missing pages in `range`, which is page-aligned, of the clone's first
  // process. It may stop early, so the process must overwrite the range afterwards.
  virtual void ZeroUnfetchedPages(AddressRange range) = 0;

  // Installs the result of EncodeResumePages.
  virtual absl::Status InstallResumePages(const std::string& encoded) = 0;

  // See Session::WaitForServer.
  virtual bool WaitForServer(Duration timeout) const = 0;

  // Describes the process that has an anonymous page at `marker_address`, a random address. The
  // process must be paused. The result is empty if it is not served, as after execve(2).
  virtual absl::StatusOr<InheritedMemory> DescribeProcess(uint64_t marker_address) const = 0;

  // Fails if a process maps pages that another process's MADV_COLLAPSE has exposed.
  virtual absl::Status DetectForeignCollapse() const = 0;

  virtual void SetCpuThrottle(CpuThrottle throttle) = 0;

  virtual proto::PagingSummary GetSummary() const = 0;
};

}  // namespace flockfork
