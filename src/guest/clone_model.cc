#include "guest/clone_model.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstring>

#include "base/unique_fd.h"
#include "flockfork.h"

namespace flockfork::guest {
namespace {

// A thread is still listed for a moment after pthread_join has returned.
bool IsThreadAlive(int task_directory_fd, const char* tid) {
  constexpr uint64_t kExitingFlag = 4;  // PF_EXITING.
  constexpr int kFlagsFieldIndex = 7;   // Counted from the thread's name.
  char path[NAME_MAX + sizeof "/stat"];
  snprintf(path, sizeof path, "%s/stat", tid);
  const UniqueFd file(openat(task_directory_fd, path, O_RDONLY | O_CLOEXEC));
  char text[256] = {};
  if (!file.IsValid() || read(file.Get(), text, sizeof text - 1) < 0) {
    return errno != ENOENT && errno != ESRCH;
  }
  const char* field = std::strrchr(text, ')');
  for (int index = 0; index < kFlagsFieldIndex && field != nullptr; ++index) {
    field = std::strchr(field + 1, ' ');
  }
  return field == nullptr || (std::strtoull(field, nullptr, 10) & kExitingFlag) == 0;
}

bool MayHaveOtherThreads() {
  DIR* const directory = opendir("/proc/self/task");
  if (directory == nullptr) return __libc_single_threaded == 0;
  int thread_count = 0;
  for (const dirent* entry = nullptr;
       thread_count < 2 && (entry = readdir(directory)) != nullptr;) {
    if (entry->d_name[0] != '.' && IsThreadAlive(dirfd(directory), entry->d_name)) ++thread_count;
  }
  closedir(directory);
  return thread_count != 1;
}

// Such a mutex records the ID of its owner, which the kernel compares with the thread's.
bool HoldsRobustMutex() {
  robust_list_head* head = nullptr;
  size_t head_bytes = 0;
  return syscall(SYS_get_robust_list, 0, &head, &head_bytes) == 0 && head != nullptr &&
         head->list.next != &head->list;
}

}  // namespace

int CloneModel::ChooseModel(uint32_t flags, bool has_clone_hook) {
  has_new_process_id_ =
      (flags & FF_FORK_KEEP_PROCESS_ID) == 0 &&
      ((flags & FF_FORK_CALLING_THREAD) != 0 || (!MayHaveOtherThreads() && !HoldsRobustMutex())) &&
      fork_handlers_.CollectHandlers();
  if (has_new_process_id_) return 0;
  const int error = random_generators_.CollectGenerators();
  return error != 0 || has_clone_hook ? error : random_generators_.RefuseEmbeddedOpenSsl();
}

void CloneModel::NotifyLibraries() const {
  if (has_new_process_id_) {
    fork_handlers_.RunHandlers();
  } else {
    random_generators_.ReseedGenerators();
  }
}

}  // namespace flockfork::guest
