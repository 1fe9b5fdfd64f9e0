#include "map/input/spool_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace flockfork {

absl::StatusOr<UniqueFd> CreateSpoolFile() {
  for (const char* directory : std::array<const char*, 3>{getenv("TMPDIR"), "/var/tmp", "/tmp"}) {
    if (directory == nullptr || *directory == '\0') continue;
    UniqueFd fd(open(directory, O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
    if (fd.IsValid()) return fd;
    std::string path = absl::StrCat(directory, "/flockfork-spool-XXXXXX");  // NFS lacks O_TMPFILE.
    fd.Reset(mkostemp(path.data(), O_CLOEXEC));
    if (fd.IsValid() && unlink(path.c_str()) == 0) return fd;
  }
  return MakeErrnoError("cannot create a file in TMPDIR, /var/tmp or /tmp");
}

}  // namespace flockfork
