/* A clone gets all names of a started listing on overlayfs, or its attempt fails. */
#include <dirent.h>
#include <sys/mount.h>

#include "state.h"

enum { kNameCount = 3000, kListedCount = 100 };

static int count_names(DIR* directory, int limit, bool removes_files) {
  int count = 0;
  for (struct dirent* entry; count < limit && (entry = readdir(directory)) != NULL;) {
    if (strncmp(entry->d_name, "sample", strlen("sample")) != 0) continue;
    ++count;
    if (removes_files) EXPECT(unlinkat(dirfd(directory), entry->d_name, 0) == 0);
  }
  return count;
}

/* Continues a listing after kListedCount names. Returns whether the clone has succeeded. */
static bool finish_listing(DIR* directory) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork(&options, &cluster);
  EXPECT(member_id >= 0);
  int count = count_names(directory, kNameCount, false);
  if (member_id > 0) _exit(ff_commit_result(cluster, &count, sizeof count) != 0);
  EXPECT(count == kNameCount - kListedCount && closedir(directory) == 0);
  ff_member clone;
  const bool has_succeeded = ff_join_clones(cluster, -1) == 1;
  EXPECT(ff_get_member(cluster, 1, &clone) == 0);
  if (has_succeeded) {
    EXPECT(ff_read_result(cluster, 1, 0, &count, sizeof count) == sizeof count);
    EXPECT(count == kNameCount - kListedCount);
  } else {
    EXPECT(strstr(clone.failure_reason, "has continued its parent's listing") != NULL);
  }
  ff_close_cluster(cluster);
  return has_succeeded;
}

static DIR* start_listing(bool removes_files) {
  DIR* directory = opendir("root/data");
  EXPECT(directory != NULL && count_names(directory, kListedCount, removes_files) == kListedCount);
  return directory;
}

int main(void) {
  prepare_overlay_mount();
  EXPECT(mkdir("lower/data", 0755) == 0);
  for (int index = 0; index < kNameCount; ++index) {
    char path[32];
    snprintf(path, sizeof path, "lower/data/sample%d", index);
    EXPECT(mknod(path, S_IFREG | 0644, 0) == 0);
  }
  EXPECT(mount("overlay", "root", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work") == 0);
  EXPECT(finish_listing(start_listing(false)));
  DIR* directory = start_listing(false);
  EXPECT(mknod("root/data/index", S_IFREG | 0644, 0) == 0); /* It now has an upper part. */
  finish_listing(directory);
  EXPECT(finish_listing(start_listing(false)));
  finish_listing(start_listing(true));
}
