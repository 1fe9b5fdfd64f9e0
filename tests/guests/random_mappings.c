/* Applies the same random mapping calls, writes and fork(2)s in a parent, its clone and that
 * clone's clone, and compares every result and read. The parent's kernel is the reference.
 *
 * Usage: random_mappings KIND SEED FORK_DEPTH PATH_OF_32_MIB_FILE [idle-thread [no-dontunmap]]
 *
 * KIND is private, dense, shared or file. Dense memory is private, and has so much data that a
 * clone maps it from its host's image.
 *
 * With a second thread, the daemon cannot assume that mapping events arrive in order. */
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "expect.h"

enum {
  kPageSize = 4096,
  kImagePageCount = 8192, /* Above the 16 MiB from which shared memory is fetched on demand. */
  kClusterCount = 8,      /* Operations concentrate on this many ranges, so that they interact. */
  kClusterPageCount = 48,
  kMaxRangePageCount = 24,
  kStepsPerPhase = 120,
  kStepsPerChild = 25,
  kMaxStepCount = 40000,
};

typedef enum {
  kRead,
  kWrite,
  kDiscard,
  kMove,
  kUnmap,
  kMapAnonymous,
  kProtect,
  kPopulate,
  kAdviseDontFork,
  kForkChild,
  /* The others apply only to private anonymous memory; see docs/process-state.md. */
  kMoveWithoutUnmap,
  kGrow,
  kAdviseWipeOnFork,
} Operation;

typedef struct {
  int64_t operation, child_depth, page, page_count, other_page, result;
} Step;

typedef struct {
  size_t step_count;
  Step steps[kMaxStepCount];
} Trace;

static char* const kBase = (char*)0x200000000000; /* NOLINT(performance-no-int-to-ptr) */
static uint64_t random_state;
static int64_t cluster_pages[kClusterCount];
static int64_t operation_count;
static bool is_file_mapping;
static int dontunmap_flag;
static int remaining_phase_count;
static Trace* trace; /* Shared with fork(2) children. */
static sigjmp_buf fault_context;

/* SplitMix64. */
static int64_t draw_below(int64_t limit) {
  uint64_t value = random_state += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return (int64_t)((value ^ (value >> 31)) % (uint64_t)limit);
}

static int64_t draw_page(void) {
  const int64_t first_page = cluster_pages[draw_below(kClusterCount)];
  return first_page + draw_below(kClusterPageCount);
}

static char* get_address(int64_t page) { return kBase + page * kPageSize; }

static void leave_faulting_access(int signal_number) { siglongjmp(fault_context, signal_number); }

/* Returns the first word of `page` after adding `increment`, or -1 if the access faults. */
static int64_t access_page(int64_t page, int64_t increment) {
  if (sigsetjmp(fault_context, /*savesigs=*/1) != 0) return -1;
  volatile int64_t* word = (volatile int64_t*)get_address(page);
  return increment == 0 ? *word : (*word += increment);
}

static bool is_within_one_mapping(int64_t page, int64_t page_count) {
  FILE* maps = fopen("/proc/self/maps", "re");
  EXPECT(maps != NULL);
  bool is_within = false;
  for (char line[512]; fgets(line, sizeof line, maps) != NULL;) {
    char* separator = NULL;
    is_within |= strtoull(line, &separator, 16) <= (uintptr_t)get_address(page) &&
                 (uintptr_t)get_address(page + page_count) <= strtoull(separator + 1, NULL, 16);
  }
  EXPECT(fclose(maps) == 0);
  return is_within;
}

static int remap_pages(int64_t page, int64_t old_count, int64_t new_count, int64_t new_page,
                       int flags) {
  return mremap(get_address(page), old_count * kPageSize, new_count * kPageSize,
                MREMAP_MAYMOVE | MREMAP_FIXED | flags, get_address(new_page)) == MAP_FAILED
             ? -1
             : 0;
}

/* The kernel joins adjacent mappings differently in a clone, and mremap(2) cannot span two. */
static int move_pages(const Step* step) {
  if (llabs(step->page - step->other_page) < step->page_count) return 0;
  const int64_t count = is_within_one_mapping(step->page, step->page_count) ? step->page_count : 1;
  for (int64_t offset = 0; offset < step->page_count; offset += count) {
    if (!is_within_one_mapping(step->page + offset, count)) continue;
    EXPECT(remap_pages(step->page + offset, count, count, step->other_page + offset, 0) == 0);
  }
  return 0;
}

static void run_steps(int step_count, int64_t child_depth);

static int run_child(int64_t child_depth) { /* NOLINT(misc-no-recursion) */
  /* With MADV_WIPEONFORK, the fork(2) of a child can fail the attempt; see docs/paging.md. */
  if (child_depth > (operation_count > kAdviseWipeOnFork ? 1 : 2)) return 0;
  const int64_t child_seed = draw_below(INT64_MAX);
  const pid_t pid = fork();
  if (pid == 0) {
    random_state = child_seed;
    run_steps(kStepsPerChild, child_depth);
    _exit(0);
  }
  int status = 0;
  EXPECT(waitpid(pid, &status, 0) == pid && status == 0);
  return 0;
}

static int64_t apply_step(const Step* step) { /* NOLINT(misc-no-recursion) */
  char* address = get_address(step->page);
  const size_t size = step->page_count * kPageSize;
  const bool is_odd = step->other_page % 2 == 1;
  switch (step->operation) {
    case kRead:
      return access_page(step->page, 0);
    case kWrite: /* A discard restores the file's page here, but that of the fork in a clone. */
      return access_page(step->page, is_file_mapping ? 0 : step->other_page + 1);
    case kDiscard:
      return madvise(address, size, MADV_DONTNEED);
    case kMove:
      return move_pages(step);
    case kUnmap:
      return munmap(address, size);
    case kMapAnonymous:
      return mmap(address, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED,
                  -1, 0) == address;
    case kProtect: /* A clone's ff_fork can refuse unreadable memory; see docs/process-state.md. */
      if (step->other_page % 3 > 0) return mprotect(address, size, PROT_READ | PROT_WRITE);
      return mprotect(address, size, is_odd || remaining_phase_count > 0 ? PROT_READ : PROT_NONE);
    case kPopulate:
      return madvise(address, size, MADV_POPULATE_READ);
    case kAdviseDontFork:
      return madvise(address, size, is_odd ? MADV_DONTFORK : MADV_DOFORK);
    case kForkChild:
      return is_odd ? run_child(step->child_depth + 1) : 0;
    case kMoveWithoutUnmap:
      return remap_pages(step->page, 1, 1, step->other_page, dontunmap_flag);
    case kGrow:
      return remap_pages(step->page, 1, step->page_count, step->other_page, 0);
    default:
      return madvise(address, size, is_odd ? MADV_WIPEONFORK : MADV_KEEPONFORK);
  }
}

static void record_step(Step step) { /* NOLINT(misc-no-recursion) */
  step.result = apply_step(&step);
  EXPECT(trace->step_count < kMaxStepCount);
  trace->steps[trace->step_count++] = step;
}

static void run_steps(int step_count, int64_t child_depth) { /* NOLINT(misc-no-recursion) */
  for (int index = 0; index < step_count; ++index) {
    Step step = {.operation = draw_below(operation_count), .child_depth = child_depth};
    step.page = draw_page();
    step.page_count = 1 + draw_below(kMaxRangePageCount);
    step.other_page = draw_page();
    record_step(step);
  }
  /* Most pages stay unfetched for later steps. */
  for (int index = 0; index < step_count; ++index) {
    record_step((Step){.operation = kRead, .child_depth = child_depth, .page = draw_page()});
  }
}

static void compare_with_clone(ff_cluster* cluster) {
  ff_member clone;
  EXPECT(ff_join_clones(cluster, -1) >= 0 && ff_get_member(cluster, 1, &clone) == 0);
  if (clone.state != FF_MEMBER_SUCCEEDED) {
    errx(EXIT_FAILURE, "fork %s failed: %s", ff_get_fork_id(cluster), clone.failure_reason);
  }
  static Step clone_steps[kMaxStepCount];
  EXPECT(ff_read_result(cluster, 1, 0, clone_steps, sizeof clone_steps) ==
         (ssize_t)(trace->step_count * sizeof(Step)));
  for (size_t index = 0; index < trace->step_count; ++index) {
    const Step* expected = &trace->steps[index];
    const Step actual = clone_steps[index];
    if (actual.result == expected->result) continue;
    errx(EXIT_FAILURE,
         "step %zu: operation=%" PRId64 " page=%" PRId64 " child_depth=%" PRId64 " gave %" PRId64
         " in the clone and %" PRId64 " in its parent",
         index, expected->operation, expected->page, expected->child_depth, actual.result,
         expected->result);
  }
}

static void run_phase(void) {
  --remaining_phase_count;
  run_steps(kStepsPerPhase, /*child_depth=*/0);
}

/* Gives the parent the zeros that the next phase's new clone has in MADV_WIPEONFORK memory. */
static void discard_wiped_mappings(void) {
  FILE* file = fopen("/proc/self/smaps", "r");
  char* start = NULL;
  size_t size = 0;
  for (char line[4096]; fgets(line, sizeof line, file) != NULL;) {
    void* bounds[2];
    if (sscanf(line, "%p-%p", &bounds[0], &bounds[1]) == 2) {
      start = bounds[0];
      size = (size_t)((char*)bounds[1] - start);
    } else if (strncmp(line, "VmFlags:", 8) == 0 && strstr(line, " wf") != NULL) {
      EXPECT(madvise(start, size, MADV_DONTNEED) == 0);
    }
  }
  EXPECT(fclose(file) == 0);
}

/* Runs the remaining phases here and in a clone, which forks again after its first phase. */
static void fork_and_run_phases(void) { /* NOLINT(misc-no-recursion) */
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    run_phase();
    if (remaining_phase_count > 0) fork_and_run_phases();
    _exit(ff_commit_result(cluster, trace->steps, trace->step_count * sizeof(Step)) != 0);
  }
  while (remaining_phase_count > 0) {
    discard_wiped_mappings();
    run_phase();
  }
  compare_with_clone(cluster);
}

/* Returns its first page. Some clusters lie beyond the image, and some pages stay untouched. */
static int64_t create_cluster(void) {
  const int64_t first_page = draw_below(kImagePageCount * 17 / 16);
  const int64_t end_page = first_page + kClusterPageCount + kMaxRangePageCount;
  for (int64_t page = first_page; page < end_page && page < kImagePageCount; ++page) {
    if (!is_file_mapping && draw_below(8) > 0) access_page(page, (page + 1) << 32);
  }
  return first_page;
}

static void* wait_forever(void* argument) {
  while (pause() < 0) continue;
  return argument;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count >= 5);
  pthread_t thread;
  EXPECT(argument_count == 5 || pthread_create(&thread, NULL, wait_forever, NULL) == 0);
  dontunmap_flag = argument_count == 7 ? 0 : MREMAP_DONTUNMAP;
  const bool is_shared = strcmp(arguments[1], "shared") == 0;
  is_file_mapping = strcmp(arguments[1], "file") == 0;
  const int fd = is_file_mapping ? open(arguments[4], O_RDONLY) : -1;
  EXPECT(is_file_mapping == (fd >= 0));
  random_state = strtoull(arguments[2], NULL, 10);
  operation_count =
      is_shared || is_file_mapping ? kMoveWithoutUnmap : kAdviseWipeOnFork + draw_below(2);

  const int flags = (is_shared ? MAP_SHARED : MAP_PRIVATE) | (fd < 0 ? MAP_ANONYMOUS : 0);
  EXPECT(mmap(kBase, (size_t)kImagePageCount * kPageSize, PROT_READ | PROT_WRITE,
              flags | MAP_FIXED_NOREPLACE, fd, 0) == kBase);
  EXPECT(fd < 0 || close(fd) == 0);
  if (strcmp(arguments[1], "dense") == 0) {
    for (int64_t page = 0; page < kImagePageCount; ++page) access_page(page, page + 1);
  }
  for (int index = 0; index < kClusterCount; ++index) cluster_pages[index] = create_cluster();
  trace = mmap(NULL, sizeof *trace, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  EXPECT(trace != MAP_FAILED && signal(SIGSEGV, leave_faulting_access) != SIG_ERR);
  remaining_phase_count = (int)strtol(arguments[3], NULL, 10);
  fork_and_run_phases();
}
