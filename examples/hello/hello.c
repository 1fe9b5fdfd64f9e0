/* Sums an array on four clones, none of which is handed the array: each inherits it.
 *
 *   cc hello.c $(pkg-config --cflags --libs flockfork) -o hello && flockfork run -- ./hello
 */
#include <flockfork.h>
#include <stdio.h>

enum { kCloneCount = 4, kValueCount = 1000000 };
static long values[kValueCount];

static int report_error(void) {
  fprintf(stderr, "hello: %s\n", ff_get_last_error());
  return 1;
}

int main(void) {
  for (long index = 0; index < kValueCount; ++index) values[index] = index;

  ff_cluster* cluster = NULL;
  const int member_id = ff_fork(&(ff_fork_options){.clone_count = kCloneCount}, &cluster);
  if (member_id < 0) return report_error();

  long sum = 0;
  if (member_id > 0) {
    for (long index = member_id - 1; index < kValueCount; index += kCloneCount) {
      sum += values[index];
    }
    return ff_commit_result(cluster, &sum, sizeof sum) < 0 ? report_error() : 0;
  }

  if (ff_join_clones(cluster, /*timeout_ms=*/-1) < 0) return report_error();
  for (uint32_t clone_id = 1; clone_id <= kCloneCount; ++clone_id) {
    long partial_sum = 0;
    if (ff_read_result(cluster, clone_id, 0, &partial_sum, sizeof partial_sum) < 0) {
      return report_error();
    }
    sum += partial_sum;
  }
  printf("sum = %ld\n", sum);
  ff_close_cluster(cluster);
  return 0;
}
