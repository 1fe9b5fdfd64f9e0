#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "proto/files.pb.h"

namespace flockfork {

// statx(2) for the fields of a description. It follows no link, and `name` can be empty.
bool ReadFileStatus(int directory_fd, const char* name, int sync_flag, struct statx& status);

proto::InodeVersion GetInodeVersion(const struct statx& status);

// Describes files so that a clone's kernel grants the access that the calling process has.
class FileDescriber {
 public:
  explicit FileDescriber(proto::FileReaderSetup setup) : setup_(std::move(setup)) {}

  // An empty `name` stands for `directory_fd` itself. Returns false and sets errno on failure,
  // which is ESTALE for a file that has been emptied since the fork, or if MayHaveLostAccess.
  // Changes the working directory.
  bool DescribeFile(int directory_fd, const std::string& name,
                    proto::FileAttributes& attributes) const;

  // Whether `name` is a file that any reader of an SQLite database creates or changes, and that a
  // clone can create again without losing a commit of the fork instant.
  bool IsDisposableDatabaseFile(int directory_fd, const std::string& name) const;

  // Returns the result of GetFileHandle if the directory's entries have changed since the fork.
  std::string GetChangedDirectoryHandle(int directory_fd) const;

  // Whether the calling process lacks `permission`, as in access(2), for a file whose mode or owner
  // can have changed since the fork. `name` can be empty.
  bool MayHaveLostAccess(int directory_fd, const char* name, int permission) const;

  // Gives `answer` the attributes of `directory_fd` with their ACL, if DescribeFile defers that.
  void DescribeMountAccess(int directory_fd, proto::FileAnswer& answer) const;

 private:
  bool NeedsAcl(const proto::FileAttributes& attributes) const;
  bool OverridesModes() const;
  void DescribeAccess(int directory_fd, const char* name, proto::FileAttributes& attributes) const;
  bool IsAfterFork(int64_t time_ns) const;
  bool WasDirectoryRenamed(int directory_fd, const std::string& name) const;
  // `status` is that of `directory_fd`.
  bool HasRenamedPredecessor(int directory_fd, const struct statx& status,
                             std::string_view name) const;
  // Whether the calling process lacks a permission that such a regular file usually grants.
  bool LacksUsualPermission(int directory_fd, const char* name,
                            const proto::FileAttributes& attributes) const;
  void DescribeChange(int directory_fd, const char* name, proto::FileAttributes& attributes) const;

  const proto::FileReaderSetup setup_;
  // The last listing of HasRenamedPredecessor, which the entries of one directory share.
  mutable std::string listed_version_;
  mutable std::vector<std::string> listed_names_;
};

}  // namespace flockfork
