#pragma once

#include <sys/types.h>

#include <memory>
#include <span>
#include <string_view>

#include "process/mount_table.h"
#include "proto/files.pb.h"

namespace flockfork {

// Makes the later writes through the shared mappings that exist at its start noticeable. On a disk
// it starts the writeback, which protects the pages, so that the next write sets the file's
// timestamps. On tmpfs it keeps checksums. Thread-safe.
class MappedWriteWatch {
 public:
  // Covers the files on `mounts` that the parent of `setup` can read. `own_pids` are that parent
  // and its descendants. The work for tmpfs and for all other processes has a timeout.
  MappedWriteWatch(std::span<const pid_t> own_pids, const MountTable& mounts,
                   const proto::FileReaderSetup& setup);

  // Whether `data`, the bytes for the BLOCK query `query`, differs from its checksum.
  bool HasChanged(const proto::FileQuery& query, std::string_view data) const;

 private:
  class Scan;

  const std::shared_ptr<Scan> scan_;  // Shared with a thread that can outlast the timeout.
};

}  // namespace flockfork
