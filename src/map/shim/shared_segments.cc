#include "map/shim/shared_segments.h"

#include <sys/shm.h>
#include <sys/syscall.h>

#include <atomic>
#include <map>
#include <thread>

#include "base/time.h"
#include "map/shim/runtime/readable_memory.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"
#include "system/procfs.h"

namespace flockfork {

int InterposeControlSegment(int segment_id, int command, shmid_ds* attributes) __asm__("shmctl")
    __attribute__((visibility("default")));
int InterposeGetSegment(key_t key, size_t size, int flags) FF_EXPORT_AS("shmget");

namespace {

constexpr Duration kDetachPollInterval = 5ms;
// Reached if an unrelated process has attached the segment since the fork point.
constexpr Duration kDetachTimeout = 5s;

struct SharedSegments {
  std::map<int, shmid_ds> attributes_by_id;
  std::function<absl::Status(int)> request_removal;
  std::atomic<pid_t> clone_pid = 0;  // Set last, in clones.
};

// Never destroyed, because programs remove their segments in exit handlers.
SharedSegments& GetSegments() {
  static auto* const segments = new SharedSegments;
  return *segments;
}

int ControlSegment(int segment_id, int command, shmid_ds* attributes) {
  return static_cast<int>(syscall(SYS_shmctl, segment_id, command, attributes));
}

}  // namespace

absl::Status RecordSharedSegments() {
  FF_ASSIGN_OR_RETURN(const std::vector<ProcMapping> mappings, ReadMappings(getpid(), "maps"));
  for (const ProcMapping& mapping : mappings) {
    const auto segment_id = static_cast<int>(mapping.inode);
    shmid_ds attributes{};
    if (mapping.name.starts_with("/SYSV") &&
        ControlSegment(segment_id, IPC_STAT, &attributes) == 0) {
      GetSegments().attributes_by_id[segment_id] = attributes;
    }
  }
  return absl::OkStatus();
}

void RedirectSharedSegments(std::function<absl::Status(int)> request_removal) {
  GetSegments().request_removal = std::move(request_removal);
  GetSegments().clone_pid = getpid();
}

void RemoveSharedSegment(int segment_id) {
  if (GetSegments().attributes_by_id.contains(segment_id)) {
    ControlSegment(segment_id, IPC_RMID, nullptr);
  }
}

void WaitForSnapshotDetachment() {
  const TimePoint deadline = Clock::now() + kDetachTimeout;
  for (const auto& [segment_id, fork_point_attributes] : GetSegments().attributes_by_id) {
    shmid_ds attributes{};
    while (ControlSegment(segment_id, IPC_STAT, &attributes) == 0 &&
           (attributes.shm_perm.mode & SHM_DEST) != 0 &&
           attributes.shm_nattch > fork_point_attributes.shm_nattch && Clock::now() < deadline) {
      std::this_thread::sleep_for(kDetachPollInterval);
    }
  }
}

int InterposeControlSegment(int segment_id, int command, shmid_ds* attributes) {
  const SharedSegments& segments = GetSegments();
  // The other commands take an index or nothing in place of the ID.
  const bool takes_id = command == IPC_STAT || command == IPC_SET || command == IPC_RMID ||
                        command == SHM_LOCK || command == SHM_UNLOCK;
  if (!takes_id || segments.clone_pid == 0 || !segments.attributes_by_id.contains(segment_id)) {
    return ControlSegment(segment_id, command, attributes);
  }
  if (command == IPC_STAT) {
    if (!IsReadableMemory(attributes, sizeof *attributes)) {
      errno = EFAULT;
      return -1;
    }
    *attributes = segments.attributes_by_id.at(segment_id);
    attributes->shm_nattch = 1;
  }
  if (command != IPC_RMID) return 0;
  // A child of the clone cannot send messages.
  if (segments.clone_pid == getpid() && segments.request_removal(segment_id).ok()) return 0;
  errno = EPERM;
  return -1;
}

int InterposeGetSegment(key_t key, size_t size, int flags) {
  if (key == IPC_PRIVATE || (flags & IPC_CREAT) != 0)
    CallShim([](Shim& shim) { shim.InterceptCreateSegment(); });
  return static_cast<int>(syscall(SYS_shmget, key, size, flags));
}

}  // namespace flockfork
