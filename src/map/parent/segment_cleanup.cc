#include "map/parent/segment_cleanup.h"

#include <sys/shm.h>

#include <thread>

#include "base/time.h"

namespace flockfork {
namespace {

constexpr Duration kDetachTimeout = 5s;

// The kernel frees the segment once the killed processes and their snapshot have detached it.
void RemoveSegment(int segment_id, TimePoint deadline) {
  shmctl(segment_id, IPC_RMID, nullptr);
  shmid_ds attributes{};
  while (shmctl(segment_id, IPC_STAT, &attributes) == 0 && Clock::now() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

void RemoveCreatedSegments(const std::set<pid_t>& creator_pids, std::time_t start_time) {
  const TimePoint deadline = Clock::now() + kDetachTimeout;
  shm_info usage{};
  const int last_index = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&usage));
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds attributes{};
    const int segment_id = shmctl(index, SHM_STAT, &attributes);
    // An older segment belongs to an earlier process with the same ID.
    if (segment_id >= 0 && creator_pids.contains(attributes.shm_cpid) &&
        attributes.shm_ctime >= start_time) {
      RemoveSegment(segment_id, deadline);
    }
  }
}

}  // namespace flockfork
