#include "checkpoint/files/directory_stream.h"

#include <fcntl.h>

#include "process/directory_entries.h"
#include "process/file_identity.h"

namespace flockfork {

proto::DirectoryStream DescribeDirectoryStream(int fd, int64_t offset) {
  proto::DirectoryStream stream;
  *stream.mutable_identity() = GetFileIdentity(fd).value_or(proto::FileIdentity());
  uint64_t count = 0;
  uint64_t digest = 0;
  const auto add_entry = [&](const DirectoryEntry& entry) {
    if (entry.IsDotEntry()) return true;
    ++count;
    digest += HashEntryName(entry.name);
    return true;
  };
  const UniqueFd directory = ReopenFile(fd, O_RDONLY | O_DIRECTORY);
  if (directory.IsValid() && lseek(directory.Get(), offset, SEEK_SET) >= 0 &&
      VisitDirectoryEntries(directory.Get(), add_entry)) {
    stream.set_remaining_count(count);
    stream.set_remaining_digest(digest);
  }
  return stream;
}

uint64_t HashEntryName(std::string_view name) { return std::hash<std::string_view>()(name); }

}  // namespace flockfork
