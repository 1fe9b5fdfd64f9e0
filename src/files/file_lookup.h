// Turns lookups, listings and reads into queries. Does no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/status.h"
#include "proto/files.pb.h"

namespace flockfork {

inline constexpr uint64_t kFileBlockBytes = uint64_t{256} << 10;
inline constexpr char kAccessAclName[] = "system.posix_acl_access";

// The outcome of a lookup. It refers to an AnswerTable.
struct FileNode {
  std::string path;
  const proto::FileAttributes* attributes = nullptr;  // Null unless error_number is 0.
  int error_number = 0;

  uint64_t GetSize() const { return attributes->version().size_bytes(); }
  uint64_t CountBlocks() const { return (GetSize() + kFileBlockBytes - 1) / kFileBlockBytes; }
};

using AnswerResolver =
    absl::FunctionRef<absl::StatusOr<const proto::FileAnswer*>(const proto::FileQuery&)>;

std::string JoinPath(const std::string& directory, const std::string& name);

proto::FileQuery MakeQuery(proto::FileQuery::Kind kind, const FileNode& node,
                           uint64_t block_index = 0);

absl::StatusOr<FileNode> LookUpName(AnswerResolver resolve, const FileNode& directory,
                                    const std::string& name);
// Follows no symbolic link: one before the last component gives ENOTDIR.
absl::StatusOr<FileNode> LookUpPath(AnswerResolver resolve, const std::string& path);
absl::StatusOr<const proto::FileAnswer*> ListEntries(AnswerResolver resolve,
                                                     const FileNode& directory);

bool IsPythonCache(const std::string& path);

// Whether programs delete or empty such a file in passing, and work without it: a cache of Python
// or the JVM, a lock, or the staging file of a job. `path` can be a single name.
bool IsTransientFile(const std::string& path);

// Returns the DataLoss error for a file whose bytes of the fork instant are gone.
absl::Status MakeChangedFileError(const std::string& path);

}  // namespace flockfork
