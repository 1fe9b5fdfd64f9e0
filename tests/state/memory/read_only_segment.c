/* A clone can detach a System V segment that the parent has attached with SHM_RDONLY. */
#include <sys/shm.h>

#include "state.h"

static const char* segment;

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(is_zero(segment, kPageSize) && shmdt(segment) == 0);
}

int main(void) {
  const int segment_id = shmget(IPC_PRIVATE, kPageSize, 0600);
  segment = shmat(segment_id, NULL, SHM_RDONLY);
  EXPECT(shmctl(segment_id, IPC_RMID, NULL) == 0);
  fork_and_verify(verify);
}
