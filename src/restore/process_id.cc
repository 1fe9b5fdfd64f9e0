#include "restore/process_id.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include "base/random.h"
#include "base/text_file.h"
#include "system/procfs.h"

namespace flockfork {

namespace {

// Makes the paths that the guest has opened through /proc/self lead to the process `new_pid`.
void RenameProcPaths(pid_t old_pid, pid_t new_pid, proto::Descriptor& descriptor) {
  const std::string prefix = absl::StrCat("/proc/", old_pid);
  for (proto::OpenFile& file : *descriptor.mutable_open_files()) {
    absl::string_view rest = file.host_path();
    if (absl::ConsumePrefix(&rest, prefix) && (rest.empty() || rest.front() == '/')) {
      file.set_host_path(absl::StrCat("/proc/", new_pid, rest));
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

absl::Status AssignProcessId(proto::Descriptor& descriptor) {
  constexpr pid_t kMinPid = 2;
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile("/proc/sys/kernel/pid_max"));
  const auto pid_limit = static_cast<pid_t>(ParseNumber(text));
  const auto offset = static_cast<pid_t>(GenerateRandom<uint64_t>() % (pid_limit - kMinPid));
  const pid_t pid = FindUnusedPid(descriptor, kMinPid + offset);
  const pid_t new_pid = pid < pid_limit ? pid : FindUnusedPid(descriptor, kMinPid);
  for (const pid_t old_pid : {descriptor.threads(0).tid(), descriptor.parent_pid()}) {
    RenameProcPaths(old_pid, new_pid, descriptor);
  }
  descriptor.mutable_threads(0)->set_tid(new_pid);
  return absl::OkStatus();
}

}  // namespace flockfork
