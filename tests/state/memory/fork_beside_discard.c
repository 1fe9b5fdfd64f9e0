/* A clone's thread discards or unmaps memory after fork(2) has copied the address space, and before
 * the pager gets the fork event. The child never reads zeros. Prints the clone's failure reason. */
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "state.h"

enum { kSize = 24 * kMebibyte };
static char* memory;
static int userfaultfd;
static bool is_unmapped;

/* The kernel raises fork events in address order, so this userfaultfd delays that of the pager. */
static void register_low_page(void) {
  const void* page = map_memory(kPageSize, MAP_PRIVATE | MAP_32BIT, -1);
  userfaultfd = (int)syscall(SYS_userfaultfd, O_NONBLOCK);
  struct uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  struct uffdio_register request = {.range = {(uintptr_t)page, kPageSize},
                                    .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(userfaultfd, UFFDIO_API, &api) == 0 &&
         ioctl(userfaultfd, UFFDIO_REGISTER, &request) == 0);
}

static void* release_memory_during_fork(void* argument) {
  EXPECT(poll(&(struct pollfd){.fd = userfaultfd, .events = POLLIN}, 1, -1) == 1);
  EXPECT((is_unmapped ? munmap(memory, kSize) : madvise(memory, kSize, MADV_DONTNEED)) == 0);
  struct uffd_msg message;
  EXPECT(read(userfaultfd, &message, sizeof message) == sizeof message);
  return argument;
}

static void read_memory(void) { EXPECT(memory[kSize / 2] == 1); }

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  is_unmapped = strcmp(arguments[1], "munmap") == 0;
  memory = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    /* The pager can answer no fault while the fork event is outstanding. */
    EXPECT(mprotect(memory, kSize, PROT_NONE) == 0 && mlockall(MCL_CURRENT) == 0);
    EXPECT(munlockall() == 0 && mprotect(memory, kSize, PROT_READ) == 0);
    register_low_page();
    start_thread(release_memory_during_fork, NULL);
    return run_in_child(read_memory) == 0 ? 0 : 1;
  }
  print_failure_reason(cluster);
}
