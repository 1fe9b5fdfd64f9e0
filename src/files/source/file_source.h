#pragma once

#include <absl/base/call_once.h>

#include "files/answer_table.h"
#include "files/file_client.h"
#include "files/source/file_origin.h"
#include "files/source/holder_table.h"
#include "process/mount_table.h"

namespace flockfork {

// Answers the queries about one parent's files on the host that launches its fork. The first answer
// to a query is final, so all clones see the same files. Thread-safe.
class FileSource {
 public:
  FileSource(std::shared_ptr<FileOrigin> origin, const proto::Descriptor& descriptor);

  // Adds the listings of the local mounts' roots to the start of the log, so that an erased volume
  // does not pass for an empty one later. Call it before any other function.
  void AddMountListings(const MountTable& mounts);
  // Fixes the names and versions below the canonical `paths` on local disks, breadth first and up
  // to a limit. An older file or a deletion leaves no timestamp that a later query could notice.
  void ListDirectoryTrees(const std::vector<std::string>& paths, const MountTable& mounts);
  // Fixes all names of the directories at the canonical `paths` on local disks, also of those that
  // exceed an INDEX, up to a total size.
  void ListWholeDirectories(const std::vector<std::string>& paths, const MountTable& mounts);

  proto::FileReply AnswerQueries(const proto::FileRequest& request);
  // The log starts with what every clone needs to start and to run programs.
  proto::AnswerLogReply ReadAnswerLog(uint64_t first_index);

 private:
  absl::StatusOr<FileClient::Result> ResolveQuery(const proto::FileQuery& query, bool needs_data);
  absl::StatusOr<const proto::FileAnswer*> ResolveAnswer(const proto::FileQuery& query);
  proto::FileResult CreateResult(const proto::FileQuery& query, bool needs_data);
  void AssignHolders(const proto::FileRequest& request, proto::FileReply& reply);
  void CompleteAnswer(const proto::FileQuery& query, proto::FileAnswer& answer);
  void CompleteAttributes(const proto::FileQuery& query, proto::FileAttributes& attributes);
  uint64_t GetViewInode(uint64_t device, uint64_t inode);
  void AnswerStartupQueries();

  const std::shared_ptr<FileOrigin> origin_;
  std::vector<std::string> startup_paths_;
  std::vector<std::string> startup_directories_;
  absl::once_flag startup_flag_;
  AnswerTable answers_;

  absl::Mutex mutex_;
  ConditionVariable query_ended_;
  absl::flat_hash_set<std::string> pending_keys_ ABSL_GUARDED_BY(mutex_);
  HolderTable holders_ ABSL_GUARDED_BY(mutex_);
  // By device and the high bits of the inode number.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> inode_prefixes_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
