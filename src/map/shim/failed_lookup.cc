#include "map/shim/failed_lookup.h"

#include "map/shim/loaded_file_log.h"
#include "map/shim/python_caller.h"
#include "map/shim/shim.h"

namespace flockfork {

int ReportLookup(int64_t result, int directory_fd, const char* path, int flags) {
  if (path == nullptr || (result != 0 && errno != ENOENT) || is_inside_shim)
    return static_cast<int>(result);
  const FileAccess access =
      (flags & AT_SYMLINK_NOFOLLOW) == 0 ? FileAccess::kFailedLookup : ClassifyLinkLookup(path);
  if (result == 0) return 0;
  CallShim([=](Shim& shim) {
    // The first step of resolving a relative path has no predecessor. SQLite, which holds a lock
    // that forbids asking the interpreter, passes only absolute paths.
    if (access == FileAccess::kFailedLinkLookup && *path != '/' && shim.IsInTask() &&
        IsCalledByPythonLinkTest()) {
      return;
    }
    shim.InterceptAccess(access, directory_fd, path);
  });
  return static_cast<int>(result);
}

}  // namespace flockfork
