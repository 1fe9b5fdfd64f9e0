#include "cli/result_download.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <iostream>

#include "base/file_io.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr size_t kConcurrentDownloadCount = 8;

absl::Status DownloadResult(const AdminClient& client, const std::string& fork_id,
                            uint32_t clone_id, int directory_fd) {
  const std::string name = absl::StrCat(clone_id);
  const std::string partial_name =
      absl::StrFormat(".%d.%016x.partial", clone_id, GenerateRandom<uint64_t>());
  // A file without a name leaves nothing behind after a signal, but NFS has no such files.
  UniqueFd file(openat(directory_fd, ".", O_WRONLY | O_TMPFILE | O_CLOEXEC, 0666));
  const bool needs_link = file.IsValid();
  if (!needs_link) {
    file.Reset(
        openat(directory_fd, partial_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  }
  if (!file.IsValid()) return MakeErrnoError("cannot create %s", partial_name);
  const absl::Cleanup delete_partial = [&] { unlinkat(directory_fd, partial_name.c_str(), 0); };
  FF_RETURN_IF_ERROR(client.ReadResult(fork_id, clone_id, std::bind_front(WriteFully, file.Get())));
  const std::string fd_path = absl::StrCat("/proc/self/fd/", file.Get());
  if (fsync(file.Get()) != 0 ||
      (needs_link && linkat(AT_FDCWD, fd_path.c_str(), directory_fd, partial_name.c_str(),
                            AT_SYMLINK_FOLLOW) != 0) ||
      renameat(directory_fd, partial_name.c_str(), directory_fd, name.c_str()) != 0 ||
      fsync(directory_fd) != 0) {
    return MakeErrnoError("cannot save %s", name);
  }
  return client.MarkCollected(fork_id, clone_id);
}

}  // namespace

absl::Status DownloadResults(const AdminClient& client, const std::string& fork_id,
                             const std::filesystem::path& output_directory) {
  FF_ASSIGN_OR_RETURN(const proto::ForkDetails fork, client.InspectFork(fork_id));
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error)
    return absl::ErrnoToStatus(error.value(), "cannot create " + output_directory.string());
  const UniqueFd directory(open(output_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid()) return MakeErrnoError("cannot open %s", output_directory.string());

  std::vector<uint32_t> clone_ids;
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    if (fork.members(clone_id).has_result()) clone_ids.push_back(clone_id);
  }
  std::atomic<size_t> failure_count = 0;
  RunInParallel(clone_ids.size(), kConcurrentDownloadCount, [&](size_t index) {
    const absl::Status status = DownloadResult(client, fork_id, clone_ids[index], directory.Get());
    if (status.ok()) return;
    ++failure_count;
    std::cerr << absl::StrCat("flockfork: clone ", clone_ids[index], ": ", status.message(), "\n");
  });
  if (failure_count == 0) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat("%d of %d results were not collected",
                                                failure_count.load(), clone_ids.size()));
}

}  // namespace flockfork
