#include "cluster/file_guard/guest_path.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>

#include <array>
#include <climits>
#include <deque>

#include "base/procfs.h"

namespace flockfork {
namespace {

constexpr int kMaxLinkCount = 40;  // The kernel's limit.
// Each step takes time linear in the path, and 40 links can expand to 80,000 components.
constexpr int kMaxComponentCount = 1024;

// Returns an empty string unless `path` is a link that has to be followed.
std::string ReadLink(int root_fd, pid_t inner_tid, const std::filesystem::path& path) {
  // These two name the reader, which is outside the guest's PID namespace.
  if (path == "/proc/self" || path == "/proc/thread-self") return absl::StrCat(inner_tid);
  std::array<char, PATH_MAX> buffer{};
  const ssize_t length =
      readlinkat(root_fd, path.relative_path().c_str(), buffer.data(), buffer.size());
  const std::string target(buffer.data(), std::max<ssize_t>(length, 0));
  const bool is_descriptor =
      path.string().starts_with("/proc/") && path.parent_path().filename() == "fd";
  return is_descriptor && target.ends_with(" (deleted)") ? "" : target;
}

// The fourth value of the "Uid" and "Gid" lines.
uint32_t ParseFileSystemId(absl::string_view status_text, absl::string_view key) {
  return ParseNumber(GetWord(SplitWords(FindField(status_text, key)), 3));
}

}  // namespace

absl::StatusOr<std::filesystem::path> ResolveGuestPath(pid_t tid, const std::filesystem::path& path,
                                                       bool follows_last_link) {
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  FF_ASSIGN_OR_RETURN(const UniqueFd root, OpenProcFile(tid, "root", O_PATH));
  const pid_t inner_tid = ParseInnerTid(status_text);
  // The IDs belong to this thread alone, but a change disables the whole daemon's core dumps.
  const int daemon_gid = setfsgid(ParseFileSystemId(status_text, "Gid"));
  const int daemon_uid = setfsuid(ParseFileSystemId(status_text, "Uid"));
  const absl::Cleanup restore_ids = [=] {
    setfsuid(daemon_uid);
    setfsgid(daemon_gid);
    prctl(PR_SET_DUMPABLE, 1);
  };

  std::filesystem::path resolved_path;
  std::deque<std::filesystem::path> components(path.begin(), path.end());
  int component_count = 0;
  for (int link_count = 0; !components.empty(); components.pop_front()) {
    if (++component_count > kMaxComponentCount) {
      return absl::OutOfRangeError(absl::StrFormat(
          "a path and its symbolic links have more than %d components", kMaxComponentCount));
    }
    const std::filesystem::path& name = components.front();
    if (name.empty() || name == ".") continue;
    resolved_path = name == ".." ? resolved_path.parent_path() : resolved_path / name;
    if (components.size() == 1 && !follows_last_link) break;
    const std::filesystem::path target = ReadLink(root.Get(), inner_tid, resolved_path);
    if (target.empty()) continue;
    if (++link_count > kMaxLinkCount) return absl::InvalidArgumentError("too many symbolic links");
    resolved_path = resolved_path.parent_path();
    components.insert(components.begin() + 1, target.begin(), target.end());
  }
  return resolved_path;
}

}  // namespace flockfork
