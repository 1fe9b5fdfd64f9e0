#pragma once

#include <functional>
#include <memory>

#include "base/status.h"
#include "base/unique_fd.h"
#include "memory/page_source.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

class FuseServer;

// A FUSE file system, mounted nowhere, through which one clone reads its inherited open files
// from the image. They keep their size, and can be read at any offset and mapped.
class ServedFileSystem {
 public:
  // `on_read_failure` runs, on another thread, before the clone could see the error. All later
  // reads of uncached pages fail too.
  static absl::StatusOr<std::unique_ptr<ServedFileSystem>> Mount(
      const proto::Descriptor& descriptor, std::shared_ptr<PageSource> pages,
      std::function<void(const absl::Status&)> on_read_failure);
  // Waits for a read in progress.
  ~ServedFileSystem();

  FuseServer& GetServer() const;
  // Opens descriptor.open_files(file_index), which is a regular file, or with O_PATH a revoked one.
  absl::StatusOr<UniqueFd> OpenFile(int file_index) const;
  // Whether that file has been read, also at its end.
  bool WasFileRead(int file_index) const;
  // Returns a deleted directory that, unlike any other, cannot be listed as empty.
  int GetMissingDirectory() const { return missing_directory_.Get(); }

 private:
  class Server;
  ServedFileSystem();

  std::unique_ptr<Server> server_;
  UniqueFd mount_;
  UniqueFd missing_directory_;
};

}  // namespace flockfork
