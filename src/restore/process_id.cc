#include "restore/process_id.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/random.h"
#include "base/text_file.h"
#include "system/procfs.h"

namespace flockfork {

namespace {

constexpr pid_t kMinPid = 2;
constexpr pid_t kIndexedPidCount = 1 << 15;  // The kernel's lowest default for kernel.pid_max.

absl::StatusOr<pid_t> ReadPidLimit() {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile("/proc/sys/kernel/pid_max"));
  return static_cast<pid_t>(ParseNumber(text));
}

absl::StatusOr<pid_t> GenerateUnusedPid(const proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const pid_t pid_limit, ReadPidLimit());
  const auto offset = static_cast<pid_t>(GenerateRandom<uint64_t>() % (pid_limit - kMinPid));
  const pid_t pid = FindUnusedPid(descriptor, kMinPid + offset);
  return pid < pid_limit ? pid : FindUnusedPid(descriptor, kMinPid);
}

// The reversed bits of process_index spread any number of processes evenly, and the other clones
// fill the gaps between them.
pid_t ComputeLowBits(ProcessIdIndex index) {
  uint64_t sum = index.clone_index;
  for (uint64_t step = kIndexedPidCount / 2; step > 0; step /= 2, index.process_index /= 2) {
    sum += step * (index.process_index % 2);
  }
  return static_cast<pid_t>(sum % kIndexedPidCount);
}

// Replaces `old_prefix` in the paths that the guest has opened, if it ends at a path component.
void RenamePaths(const std::string& old_prefix, const std::string& new_prefix,
                 proto::Descriptor& descriptor) {
  for (proto::OpenFile& file : *descriptor.mutable_open_files()) {
    absl::string_view rest = file.host_path();
    if (absl::ConsumePrefix(&rest, old_prefix) && (rest.empty() || rest.front() == '/')) {
      file.set_host_path(absl::StrCat(new_prefix, rest));
    }
  }
}

}  // namespace

pid_t FindUnusedPid(const proto::Descriptor& descriptor, pid_t min_pid) {
  absl::flat_hash_set<pid_t> tids = {descriptor.parent_pid()};
  for (const proto::Thread& thread : descriptor.threads()) tids.insert(thread.tid());
  while (tids.contains(min_pid)) ++min_pid;
  return min_pid;
}

absl::StatusOr<pid_t> SelectLastPid(const proto::Descriptor& descriptor,
                                    const ProcessIdIndex& index) {
  if (index.process_index != 0) return GenerateUnusedPid(descriptor);
  FF_ASSIGN_OR_RETURN(const pid_t pid_limit, ReadPidLimit());
  // Fibonacci hashing spreads any run of consecutive indexes evenly.
  const uint64_t fraction = (index.clone_index * 0x9e3779b97f4a7c15) >> 32;
  return kMinPid + static_cast<pid_t>((fraction * (pid_limit - kMinPid)) >> 32);
}

absl::Status AssignProcessId(proto::Descriptor& descriptor, const ProcessIdIndex& index) {
  if (descriptor.parent_pid() == 0) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const pid_t random_pid, GenerateUnusedPid(descriptor));
  FF_ASSIGN_OR_RETURN(const pid_t pid_limit, ReadPidLimit());
  pid_t new_pid = random_pid / kIndexedPidCount * kIndexedPidCount + ComputeLowBits(index);
  if (new_pid >= pid_limit) new_pid -= kIndexedPidCount;
  if (FindUnusedPid(descriptor, std::max(new_pid, kMinPid)) != new_pid) new_pid = random_pid;
  const std::string directory = absl::StrCat("/proc/", new_pid);
  for (const pid_t old_pid : {descriptor.threads(0).tid(), descriptor.parent_pid()}) {
    RenamePaths(absl::StrCat("/proc/", old_pid), directory, descriptor);
    RenamePaths(absl::StrCat(directory, "/task/", old_pid),
                absl::StrCat(directory, "/task/", new_pid), descriptor);
  }
  for (proto::PosixTimer& timer : *descriptor.mutable_posix_timers()) {
    if (timer.target_tid() == descriptor.calling_tid()) timer.set_target_tid(new_pid);
  }
  descriptor.set_calling_tid(new_pid);
  descriptor.mutable_threads(0)->set_tid(new_pid);
  return absl::OkStatus();
}

}  // namespace flockfork
