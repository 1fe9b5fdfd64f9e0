#include "cluster/file_guard/guest_path.h"

#include <deque>

#include "checkpoint/confinement/confinement.h"
#include "process/file_credentials.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kMaxLinkCount = 40;  // The kernel's limit.
// Each step takes time linear in the path, and 40 links can expand to 80,000 components.
constexpr int kMaxComponentCount = 1024;

// Returns an empty string unless `path` is a link that has to be followed.
std::string ReadLink(int root_fd, pid_t inner_tid, const std::filesystem::path& path) {
  // These two name the reader, which is outside the guest's PID namespace.
  if (path == "/proc/self" || path == "/proc/thread-self") return absl::StrCat(inner_tid);
  // The guest can turn an earlier component into a link, which must not lead out of its root.
  const absl::StatusOr<UniqueFd> link = OpenWithoutLinks(root_fd, path, O_PATH | O_NOFOLLOW);
  const std::string target = link.ok() ? ReadLinkTarget(link->Get()) : "";
  const bool is_descriptor =
      path.string().starts_with("/proc/") && path.parent_path().filename() == "fd";
  return is_descriptor && target.ends_with(" (deleted)") ? "" : target;
}

struct GuestView {
  UniqueFd root;
  pid_t inner_tid = 0;
  proto::Credentials credentials;
};

absl::StatusOr<GuestView> OpenGuestView(pid_t tid) {
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  FF_ASSIGN_OR_RETURN(UniqueFd root, OpenProcFile(tid, "root", O_PATH));
  GuestView view{std::move(root), ParseInnerTid(status_text), ParseCredentials(status_text)};
  if (view.credentials.user_ids().empty()) return absl::NotFoundError("the thread has exited");
  return view;
}

}  // namespace

absl::StatusOr<bool> HasGuestEntry(pid_t tid, const std::filesystem::path& path) {
  FF_ASSIGN_OR_RETURN(const GuestView view, OpenGuestView(tid));
  const ScopedFileCredentials guest_credentials(view.credentials);
  return OpenWithoutLinks(view.root.Get(), path, O_PATH | O_NOFOLLOW).ok();
}

absl::StatusOr<std::filesystem::path> ResolveGuestPath(pid_t tid, const std::filesystem::path& path,
                                                       bool follows_last_link) {
  FF_ASSIGN_OR_RETURN(const GuestView view, OpenGuestView(tid));
  const ScopedFileCredentials guest_credentials(view.credentials);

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
    // As in the kernel, "missing/.." leads nowhere.
    const bool is_parent =
        name == ".." && OpenWithoutLinks(view.root.Get(), resolved_path, O_PATH | O_DIRECTORY).ok();
    resolved_path = is_parent ? resolved_path.parent_path() : resolved_path / name;
    if (components.size() == 1 && !follows_last_link) break;
    const std::filesystem::path target = ReadLink(view.root.Get(), view.inner_tid, resolved_path);
    if (target.empty()) continue;
    if (++link_count > kMaxLinkCount) return absl::InvalidArgumentError("too many symbolic links");
    resolved_path = resolved_path.parent_path();
    components.insert(components.begin() + 1, target.begin(), target.end());
  }
  return resolved_path;
}

absl::StatusOr<GuestDirectory> OpenGuestDirectory(pid_t tid, const std::filesystem::path& path) {
  FF_ASSIGN_OR_RETURN(const GuestView view, OpenGuestView(tid));
  const ScopedFileCredentials guest_credentials(view.credentials);
  FF_ASSIGN_OR_RETURN(UniqueFd fd, OpenWithoutLinks(view.root.Get(), path, O_PATH | O_DIRECTORY));
  return GuestDirectory{std::move(fd), view.credentials};
}

}  // namespace flockfork
