#include "restore/files/directory_streams.h"

#include <fcntl.h>

#include <optional>

#include "checkpoint/files/directory_stream.h"
#include "process/directory_entries.h"
#include "process/file_identity.h"

namespace flockfork {
namespace {

struct ListedEntry {
  std::optional<uint64_t> name_hash;  // Absent for "." and "..".
  int64_t next_offset = 0;
};

// The kernel's directories have no description, nor has any in the image of an earlier release.
bool HasParentOffsets(int fd, const proto::OpenFile& file) {
  if (!file.has_directory_stream()) return true;
  const proto::FileIdentity& expected = file.directory_stream().identity();
  const absl::StatusOr<proto::FileIdentity> actual = GetFileIdentity(fd);
  return actual.ok() && actual->file_system_id() == expected.file_system_id() &&
         actual->inode() == expected.inode();
}

// Returns the offset after which `entries` has the remaining names of `stream`.
std::optional<int64_t> FindOffset(const std::vector<ListedEntry>& entries,
                                  const proto::DirectoryStream& stream) {
  if (!stream.has_remaining_count()) return std::nullopt;
  uint64_t count = 0;
  uint64_t digest = 0;
  auto entry = entries.rbegin();
  for (; entry != entries.rend() && count < stream.remaining_count(); ++entry) {
    count += entry->name_hash.has_value() ? 1 : 0;
    digest += entry->name_hash.value_or(0);
  }
  if (count != stream.remaining_count() || digest != stream.remaining_digest()) return std::nullopt;
  return entry == entries.rend() ? 0 : entry->next_offset;
}

absl::Status SetOffset(int fd, int64_t offset) {
  if (lseek(fd, offset, SEEK_SET) >= 0) return absl::OkStatus();
  return MakeErrnoError("restoring the directory offset %d failed", offset);
}

}  // namespace

absl::Status DirectoryStreams::RestoreOffset(int fd, const proto::OpenFile& file, bool is_private) {
  if (!is_private && HasParentOffsets(fd, file)) {
    return SetOffset(fd, static_cast<int64_t>(file.offset()));
  }
  std::vector<ListedEntry> entries;
  const auto add_entry = [&entries](const DirectoryEntry& entry) {
    entries.push_back({entry.IsDotEntry() ? std::nullopt : std::optional(HashEntryName(entry.name)),
                       entry.next_offset});
    return true;
  };
  if (!VisitDirectoryEntries(fd, add_entry)) {
    return MakeErrnoError("cannot list the inherited directory %s", file.host_path());
  }
  if (const std::optional<int64_t> offset = FindOffset(entries, file.directory_stream())) {
    return SetOffset(fd, *offset);
  }
  // Both a read and a rewind leave this offset.
  const int64_t offset = entries.empty() ? 0 : entries.front().next_offset;
  UniqueFd copy(fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!copy.IsValid()) return MakeErrnoError("duplicating a descriptor failed");
  unusable_streams_.push_back({file.host_path(), std::move(copy), offset});
  return SetOffset(fd, offset);
}

absl::Status DirectoryStreams::CheckUse() const {
  for (const auto& [path, fd, offset] : unusable_streams_) {
    if (lseek(fd.Get(), 0, SEEK_CUR) == offset) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the clone has continued its parent's listing of %s, which has other entries or another "
        "order on this host; finish the listing before the fork",
        path));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
