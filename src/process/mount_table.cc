#include "process/mount_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <algorithm>

#include "base/text_file.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using MountsByPath = std::map<std::string, MountEntry>;

constexpr std::pair<const char*, uint64_t> kAttributeNames[] = {
    {"ro", MOUNT_ATTR_RDONLY},
    {"nosuid", MOUNT_ATTR_NOSUID},
    {"nodev", MOUNT_ATTR_NODEV},
    {"noexec", MOUNT_ATTR_NOEXEC},
    {"nosymfollow", MOUNT_ATTR_NOSYMFOLLOW}};

std::string UnescapePath(absl::string_view word) {
  return absl::StrReplaceAll(
      word, {{R"(\040)", " "}, {R"(\011)", "\t"}, {R"(\012)", "\n"}, {R"(\134)", R"(\)"}});
}

// Parses a line such as "36 35 98:0 /root /mount/point rw,noatime master:1 - ext4 /dev/vda rw".
MountEntry ParseMount(absl::string_view line) {
  const std::pair<absl::string_view, absl::string_view> halves =
      absl::StrSplit(line, absl::MaxSplits(" - ", 1));
  const std::vector<absl::string_view> words = absl::StrSplit(halves.first, ' ');
  const std::vector<absl::string_view> file_system_words = absl::StrSplit(halves.second, ' ');
  MountEntry mount{.id = ParseNumber(GetWord(words, 0)),
                   .parent_id = ParseNumber(GetWord(words, 1)),
                   .device = std::string(GetWord(words, 2)),
                   .root = UnescapePath(GetWord(words, 3)),
                   .mount_point = UnescapePath(GetWord(words, 4)),
                   .is_unbindable = GetWord(words, 6) == "unbindable",
                   .file_system_type = std::string(GetWord(file_system_words, 0)),
                   .source = UnescapePath(GetWord(file_system_words, 1)),
                   .options = absl::StrSplit(GetWord(file_system_words, 2), ',')};
  for (size_t index = 6; index < words.size(); ++index) {
    for (const char* tag : {"shared:", "master:", "propagate_from:"}) {
      absl::string_view word = words[index];
      if (absl::ConsumePrefix(&word, tag)) mount.peer_group_ids.push_back(ParseNumber(word));
    }
  }
  std::vector<absl::string_view> flags = absl::StrSplit(GetWord(words, 5), ',');
  flags.emplace_back(mount.options.front());
  for (const auto& [name, attribute] : kAttributeNames) {
    if (std::ranges::count(flags, name) > 0) mount.attributes |= attribute;
  }
  if (std::ranges::count(flags, "idmapped") > 0) mount.device += " idmapped";
  mount.options.erase(mount.options.begin());
  return mount;
}

// The source of such a mount names its server and its export.
constexpr absl::string_view kNetworkTypes[] = {
    "beegfs",       "ceph",       "cifs", "fuse.glusterfs", "fuse.juicefs", "fuse.mfs",
    "fuse.quobyte", "fuse.sshfs", "gpfs", "lustre",         "nfs",          "nfs4",
    "panfs",        "pvfs2",      "smb3", "wekafs"};

// Each clone has such a procfs of its own.
bool IsUnrestrictedProcfs(const MountEntry& mount) {
  return mount.file_system_type == "proc" && mount.root == "/" && mount.options.empty() &&
         (mount.attributes & MOUNT_ATTR_RDONLY) == 0;
}

}  // namespace

MountTable::MountTable(absl::string_view text) {
  absl::flat_hash_map<uint64_t, MountsByPath> children_by_id;
  absl::flat_hash_map<uint64_t, MountEntry> root_mounts;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    MountEntry mount = ParseMount(line);
    MountEntry& entry = mount.mount_point == "/"
                            ? root_mounts[mount.id]
                            : children_by_id[mount.parent_id][mount.mount_point];
    entry = std::move(mount);
  }
  // A path lookup starts at the lowest of these, and does not enter the mounts on top of it.
  std::vector<MountEntry> pending_mounts;
  for (const auto& [id, mount] : root_mounts) {
    if (mount.parent_id == id || !root_mounts.contains(mount.parent_id)) pending_mounts = {mount};
  }
  while (!pending_mounts.empty()) {
    MountEntry mount = std::move(pending_mounts.back());
    pending_mounts.pop_back();
    MountsByPath visible_children;
    for (auto& [path, child] : std::exchange(children_by_id[mount.id], {})) {
      if (FindLongestPrefix(visible_children, path) != nullptr) continue;
      visible_children.try_emplace(path);
      pending_mounts.push_back(std::move(child));
    }
    MountEntry& entry = mounts_[mount.mount_point];  // Replaces the mount that this one covers.
    entry = std::move(mount);
  }
}

const MountEntry& MountTable::FindMount(absl::string_view path) const {
  const MountEntry* mount = FindLongestPrefix(mounts_, path);
  FF_CHECK(mount != nullptr);
  return *mount;
}

std::vector<const MountEntry*> MountTable::ListMountsBelow(const std::string& directory) const {
  const std::string prefix = absl::StrCat(absl::StripSuffix(directory, "/"), "/");
  std::vector<const MountEntry*> mounts;
  for (auto entry = mounts_.upper_bound(prefix);
       entry != mounts_.end() && entry->first.starts_with(prefix); ++entry) {
    mounts.push_back(&entry->second);
  }
  return mounts;
}

bool MountTable::LeadsTo(const std::string& path, const MountEntry& mount) const {
  const MountEntry& own = FindMount(path);
  return own.device == mount.device && RebasePath(path, own.mount_point, own.root) == mount.root;
}

std::optional<std::string> MountTable::FindPath(const MountEntry& mount) const {
  if (mount.root.ends_with("//deleted")) return std::nullopt;
  for (const auto& [mount_point, own] : mounts_) {
    if (own.device != mount.device || !IsWithin(mount.root, own.root)) continue;
    std::string path = RebasePath(mount.root, own.root, mount_point);
    if (LeadsTo(path, mount)) return path;
  }
  return std::nullopt;
}

MountKeys MountTable::GetKeys(const std::string& path) const {
  const MountEntry& mount = FindMount(path);
  const std::string inner_path = RebasePath(path, mount.mount_point, mount.root);
  MountKeys keys{absl::StrCat(GetBootId(), mount.device, " ", inner_path)};
  // A loopback address leads to another server on each host.
  const bool is_tunneled =
      mount.source.starts_with("127.") || mount.source.starts_with("localhost:");
  if (mount.file_system_type == "autofs") {
    keys.network_key = kAutomountKey;
  } else if (std::ranges::count(kNetworkTypes, mount.file_system_type) > 0 && !is_tunneled) {
    keys.network_key =
        absl::StrCat(absl::StripSuffix(mount.file_system_type, "4"), " ",
                     absl::StripSuffix(mount.source, "/"), absl::StripSuffix(inner_path, "/"));
  }
  return keys;
}

bool MountTable::HasEqualMount(const MountEntry& mount) const {
  const auto entry = mounts_.find(mount.mount_point);
  if (entry == mounts_.end()) return false;
  const MountEntry& own = entry->second;
  return own.device == mount.device && own.root == mount.root && own.attributes == mount.attributes;
}

bool MountTable::HasRestriction(const MountTable& daemon, const MountTable& machine) const {
  const auto is_exempt = [&](const std::string& path) {
    return path == "/proc" && mounts_.contains(path) && IsUnrestrictedProcfs(mounts_.at(path));
  };
  for (const auto& [path, mount] : mounts_) {
    if (!is_exempt(path) && !daemon.HasEqualMount(mount) && !machine.HasEqualMount(mount)) {
      return true;
    }
  }
  return std::ranges::any_of(daemon.mounts_, [&](const auto& entry) {
    return !is_exempt(entry.first) && machine.HasEqualMount(entry.second) &&
           !HasEqualMount(entry.second);
  });
}

absl::StatusOr<MountTable> ReadMountTable(int mountinfo_fd) {
  constexpr size_t kMaxTextBytes = size_t{16} << 20;
  lseek(mountinfo_fd, 0, SEEK_SET);
  FF_ASSIGN_OR_RETURN(const std::string text, ReadToEnd(mountinfo_fd, "mountinfo", kMaxTextBytes));
  return MountTable(text);
}

}  // namespace flockfork
