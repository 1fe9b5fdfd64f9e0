#include "checkpoint/files/file_offsets.h"

#include <algorithm>
#include <optional>

#include "checkpoint/files/guest_file.h"
#include "system/procfs.h"

namespace flockfork {

FileOffsets ReadFileOffsets(pid_t pid) {
  FileOffsets offsets;
  for (const int fd : ListProcDirectory(pid, "fd").value_or(std::vector<int>())) {
    if (const auto info = ReadProcFile(pid, absl::StrCat("fdinfo/", fd)); info.ok()) {
      offsets[{fd, ParseNumber(FindField(*info, "ino"))}] = ParseNumber(FindField(*info, "pos"));
    }
  }
  return offsets;
}

bool HasParentMovedOffset(const GuestFile& file, const FileOffsets& initial,
                          const FileOffsets& current) {
  const uint64_t inode = ParseNumber(FindField(file.info, "ino"));
  const uint64_t child_offset = ParseNumber(FindField(file.info, "pos"));
  return std::ranges::any_of(file.numbers, [&](const proto::OpenFile::Number& number) {
    const auto find_offset = [&](const FileOffsets& offsets) {
      const auto entry = offsets.find({number.fd(), inode});
      return entry != offsets.end() ? std::optional(entry->second) : std::nullopt;
    };
    const std::optional<uint64_t> initial_offset = find_offset(initial);
    return find_offset(current) != initial_offset && child_offset != initial_offset.value_or(0);
  });
}

}  // namespace flockfork
