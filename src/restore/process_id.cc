#include "restore/process_id.h"

#include <absl/container/flat_hash_set.h>

#include "base/procfs.h"
#include "base/random.h"
#include "base/text_file.h"

namespace flockfork {

pid_t FindUnusedPid(const proto::Descriptor& descriptor, pid_t min_pid) {
  absl::flat_hash_set<pid_t> tids = {descriptor.parent_pid()};
  for (const proto::Thread& thread : descriptor.threads()) tids.insert(thread.tid());
  while (tids.contains(min_pid)) ++min_pid;
  return min_pid;
}

absl::Status AssignProcessId(proto::Descriptor& descriptor) {
  constexpr pid_t kMinPid = 2;
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile("/proc/sys/kernel/pid_max"));
  const auto pid_limit = static_cast<pid_t>(ParseNumber(text));
  const auto offset = static_cast<pid_t>(GenerateRandom<uint64_t>() % (pid_limit - kMinPid));
  const pid_t pid = FindUnusedPid(descriptor, kMinPid + offset);
  descriptor.mutable_threads(0)->set_tid(pid < pid_limit ? pid
                                                         : FindUnusedPid(descriptor, kMinPid));
  return absl::OkStatus();
}

}  // namespace flockfork
