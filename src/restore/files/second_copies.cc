#include "restore/files/second_copies.h"

#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <cstring>
#include <memory>

#include "base/file_io.h"
#include "process/file_identity.h"
#include "process/kernel_time.h"

namespace flockfork {
namespace {

constexpr size_t kComparedBytes = size_t{256} << 10;

std::pair<int64_t, int64_t> ReadSizeAndTime(int fd) {
  struct stat status {};
  fstat(fd, &status);
  return {status.st_size, ToNanoseconds(status.st_mtim)};
}

// Adds a watch that ends at the next open of the file, or with its overlay. Returns false if the
// file already has one. No event is ever read, and the kernel bounds their queue.
bool StartOpenWatch(int fd) {
  static const int kInotifyFd = inotify_init1(IN_CLOEXEC);
  return inotify_add_watch(kInotifyFd, absl::StrCat("/proc/self/fd/", fd).c_str(),
                           IN_OPEN | IN_ONESHOT | IN_MASK_CREATE) >= 0 ||
         errno != EEXIST;
}

// Returns the same watch descriptor until the next write to the file, or -1 after an error.
int AddWriteWatch(int fd) {
  static const int kInotifyFd = inotify_init1(IN_CLOEXEC);
  return inotify_add_watch(kInotifyFd, absl::StrCat("/proc/self/fd/", fd).c_str(),
                           IN_MODIFY | IN_ONESHOT);
}

// A program can restore the modification time, and a write through a mapping is no event.
std::function<bool()> CreateWriteCheck(int fd) {
  return [fd, size_and_time = ReadSizeAndTime(fd), watch_descriptor = AddWriteWatch(fd)] {
    return ReadSizeAndTime(fd) != size_and_time ||
           (watch_descriptor >= 0 && AddWriteWatch(fd) != watch_descriptor);
  };
}

bool HaveEqualContents(int named_fd, int memory_fd) {
  const UniqueFd named_file = ReopenFile(named_fd, O_RDONLY);
  std::vector<std::byte> left(kComparedBytes);
  std::vector<std::byte> right(kComparedBytes);
  for (uint64_t offset = 0;; offset += kComparedBytes) {
    const absl::StatusOr<size_t> left_bytes = ReadFullyAt(named_file.Get(), offset, left);
    const absl::StatusOr<size_t> right_bytes = ReadFullyAt(memory_fd, offset, right);
    if (!left_bytes.ok() || left_bytes != right_bytes ||
        std::memcmp(left.data(), right.data(), *left_bytes) != 0) {
      return false;
    }
    if (*left_bytes < kComparedBytes) return true;
  }
}

}  // namespace

void SecondCopies::AddDescriptor(std::string path, UniqueFd named_file,
                                 std::function<bool()> was_read) {
  const int fd = named_file.Get();
  entries_.push_back(
      {std::move(path), std::move(named_file), CreateWriteCheck(fd), std::move(was_read)});
}

void SecondCopies::AddSharedFile(std::string path, UniqueFd named_file, UniqueFd memory_file,
                                 bool is_writable) {
  const int fd = named_file.Get();
  std::function<bool()> was_opened = [] { return true; };
  if (is_writable) {
    StartOpenWatch(fd);
    const auto result = std::make_shared<std::pair<absl::Mutex, bool>>();
    was_opened = [fd, result] {
      const absl::MutexLock lock(&result->first);
      return result->second = result->second || StartOpenWatch(fd);
    };
  }
  entries_.push_back({std::move(path), std::move(named_file), CreateWriteCheck(fd),
                      std::move(was_opened), std::move(memory_file), is_writable});
}

bool SecondCopies::Entry::HasDiverged() const {
  // A write to memory sets no timestamp.
  if (!uses_both() || (!is_writable && !was_written())) return false;
  return !memory_file.IsValid() || !HaveEqualContents(named_file.Get(), memory_file.Get());
}

absl::Status SecondCopies::CheckUse() const {
  for (const Entry& entry : entries_) {
    if (!entry.HasDiverged()) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the clone has used %s both by name and through a descriptor or mapping of its parent, "
        "which are separate copies, and has written to one; close and unmap it before the fork",
        entry.path));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
