// The offsets that a fork(2) child shares with the running threads of its parent.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

namespace flockfork {

// By descriptor and inode number.
using FileOffsets = std::map<std::pair<int, uint64_t>, uint64_t>;

// Covers all descriptors of `pid`. Only procfs is read, because stat(2) can wait for a file server.
FileOffsets ReadFileOffsets(pid_t pid);

struct GuestFile;

// Whether the parent has moved the offset of its child's `file`. `initial` was read from the parent
// before the fork(2), and `current` after the child's files were listed. A file that only the
// child's fork handlers have opened or replaced does not count.
bool HasParentMovedOffset(const GuestFile& file, const FileOffsets& initial,
                          const FileOffsets& current);

}  // namespace flockfork
