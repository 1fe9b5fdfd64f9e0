#pragma once

#include <functional>

#include "files/view/process_view.h"
#include "memory/page_source.h"
#include "restore/fd_table.h"
#include "restore/files/directory_streams.h"
#include "restore/files/second_copies.h"
#include "restore/reopened_files.h"

namespace flockfork {

// What the clone's host supplies. No descriptor is owned.
struct HostFiles {
  int stdin_fd = -1;  // Optional.
  int stdout_fd = -1;
  int stderr_fd = -1;
  int connection_fd = -1;
  PageSource* pages = nullptr;  // For memory files.
  // Opens descriptor.open_files(file_index), a regular file that this host lacks or a revoked one.
  std::function<absl::StatusOr<UniqueFd>(int file_index)> open_served_file;
  ReopenedFiles* reopened_files = nullptr;
  // Whether the clone has used a result of open_served_file. The copy outlives the restore.
  std::function<bool(int file_index)> was_served_file_read;
  const ProcessView* view = nullptr;
  DirectoryStreams* directory_streams = nullptr;
  SecondCopies* second_copies = nullptr;
};

// Opens `path` for reading in the clone. The result is not valid if that fails or is another file.
absl::StatusOr<UniqueFd> OpenSameFile(const std::string& path, const proto::FileIdentity& identity,
                                      FdTable& fd_table);

// Restores file descriptors and the mappings of memory files. The leader has assumed its identity,
// so paths are opened, and pipes and sockets created, with the guest's credentials.
absl::Status RestoreFiles(const proto::Descriptor& descriptor, const HostFiles& host_files,
                          Restorer& restorer, FdTable& fd_table);

}  // namespace flockfork
