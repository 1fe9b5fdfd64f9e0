#include "files/source/mapped_writes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <future>
#include <map>
#include <thread>

#include "base/file_io.h"
#include "base/time.h"
#include "files/file_lookup.h"
#include "process/file_credentials.h"
#include "process/file_identity.h"
#include "system/process_list.h"

namespace flockfork {
namespace {

// A file server could block the writeback.
constexpr absl::string_view kDiskTypes[] = {"btrfs", "ext4", "f2fs", "xfs"};
constexpr uint64_t kMaxChecksummedBytes = uint64_t{256} << 20;
constexpr Duration kScanTimeout = 3s;

// `text` is "MAJOR:MINOR".
dev_t ParseDevice(absl::string_view text, int base) {
  const std::pair<absl::string_view, absl::string_view> numbers = absl::StrSplit(text, ':');
  return makedev(ParseNumber(numbers.first, base), ParseNumber(numbers.second, base));
}

// Since Linux 6.11, PROCMAP_QUERY spares the kernel the text of all other mappings.
bool HasWritableSharedMapping(pid_t pid) {
  struct MappingQuery {
    uint64_t size_bytes = sizeof(MappingQuery);
    uint64_t flags = 0x02 | 0x08 | 0x10;  // VMA_WRITABLE, VMA_SHARED and COVERING_OR_NEXT_VMA.
    uint64_t other_fields[11] = {};
  } query;
  const absl::StatusOr<UniqueFd> maps = OpenProcFile(pid, "maps", O_RDONLY);
  if (!maps.ok()) return false;
  if (ioctl(maps->Get(), _IOWR('f', 17, MappingQuery), &query) == 0) return true;
  if (errno == ENOENT || errno == ESRCH) return false;
  const std::string text = ReadProcFile(pid, "maps").value_or("");
  return absl::StrContains(text, "w-s ") || absl::StrContains(text, "wxs ");
}

// The steps of all scans that are in progress. A step can block for as long as its process holds
// the lock of its address space, or as a disk hangs.
class PendingSteps {
 public:
  static PendingSteps& GetInstance() {
    static auto* const instance = new PendingSteps;
    return *instance;
  }

  // Skips `step` while an earlier one for `pid` is overdue, so that it delays no further fork.
  void RunStep(pid_t pid, absl::FunctionRef<void()> step) {
    absl::ReleasableMutexLock lock(&mutex_);
    const auto oldest = start_times_.lower_bound(pid);
    if (oldest != start_times_.end() && oldest->first == pid &&
        Clock::now() - oldest->second > kScanTimeout) {
      return;
    }
    const auto entry = start_times_.emplace(pid, Clock::now());
    lock.Release();
    step();
    const absl::MutexLock removal_lock(&mutex_);
    start_times_.erase(entry);
  }

 private:
  absl::Mutex mutex_;
  std::multimap<pid_t, TimePoint> start_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

// One thread at a time calls the functions other than HasChanged.
class MappedWriteWatch::Scan {
 public:
  Scan(const MountTable& mounts, proto::FileReaderSetup setup) : setup_(std::move(setup)) {
    for (const auto& [path, mount] : mounts.GetMounts()) {
      const bool is_disk = std::ranges::count(kDiskTypes, mount.file_system_type) > 0;
      if (is_disk || mount.file_system_type == "tmpfs") {
        is_disk_by_device_[ParseDevice(mount.device, /*base=*/10)] = is_disk;
      }
    }
  }

  // Starts the writeback of the process's files on disks, and notes those on tmpfs.
  void VisitProcess(pid_t pid) {
    if (!HasWritableSharedMapping(pid)) return;
    for (const ProcMapping& mapping :
         ReadMappings(pid, "maps").value_or(std::vector<ProcMapping>())) {
      if (mapping.is_shared && (mapping.protection & PROT_WRITE) != 0) VisitMapping(pid, mapping);
    }
  }

  // Small files come first, so that a large one does not use up the limit.
  void ComputeChecksums(TimePoint deadline) {
    uint64_t total_bytes = 0;
    for (const auto& [size_bytes, file] : memory_files_) {
      total_bytes += size_bytes;
      if (total_bytes > kMaxChecksummedBytes || Clock::now() >= deadline) break;
      const UniqueFd link(open(file.path.c_str(), O_PATH | O_CLOEXEC));
      struct stat status {};
      if (!ReadFileStatus(link.Get(), status) || FileId(status.st_dev, status.st_ino) != file.id) {
        continue;
      }
      AddChecksums(ReopenFile(link.Get(), kOpenFlags).Get(), file.id, size_bytes);
    }
  }

  bool HasChanged(const proto::FileQuery& query, std::string_view data) const {
    const FileId id(query.expected_version().device(), query.expected_version().inode());
    const absl::MutexLock lock(&mutex_);
    const auto entry = checksums_.find(std::pair(id, query.block_index()));
    return entry != checksums_.end() && entry->second != absl::HashOf(data);
  }

 private:
  using FileId = std::pair<uint64_t, uint64_t>;  // The device and the inode.
  struct MemoryFile {
    FileId id;
    std::string path;  // In procfs. A descriptor for each file could exhaust those of the daemon.
  };

  static constexpr int kOpenFlags = O_RDONLY | O_NONBLOCK | O_NOATIME;

  // The capabilities of a user namespace can grant more than the IDs do.
  bool CanParentRead(int fd) const {
    if (setup_.has_user_namespace()) return true;
    const ScopedFileCredentials credentials(setup_.credentials());
    return faccessat(fd, "", R_OK, AT_EMPTY_PATH | AT_EACCESS) == 0 || errno != EACCES;
  }

  void VisitMapping(pid_t pid, const ProcMapping& mapping) {
    const auto is_disk = is_disk_by_device_.find(ParseDevice(mapping.device, /*base=*/16));
    if (is_disk == is_disk_by_device_.end()) return;
    std::string path = GetProcPath(
        pid, absl::StrFormat("map_files/%x-%x", mapping.range.address, mapping.range.GetEnd()));
    const UniqueFd link(open(path.c_str(), O_PATH | O_CLOEXEC));
    struct stat status {};
    if (!ReadFileStatus(link.Get(), status) || !S_ISREG(status.st_mode) || status.st_nlink == 0) {
      return;
    }
    const FileId id(status.st_dev, status.st_ino);
    if (!visited_ids_.insert(id).second || !CanParentRead(link.Get())) return;
    if (!is_disk->second) {
      memory_files_.emplace(status.st_size, MemoryFile{id, std::move(path)});
      return;
    }
    sync_file_range(ReopenFile(link.Get(), kOpenFlags).Get(), /*offset=*/0, /*count=*/0,
                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
  }

  void AddChecksums(int fd, const FileId& id, uint64_t size_bytes) {
    std::string block(std::min(size_bytes, kFileBlockBytes), '\0');
    for (uint64_t index = 0; index * kFileBlockBytes < size_bytes; ++index) {
      const absl::StatusOr<size_t> read_bytes =
          ReadFullyAt(fd, index * kFileBlockBytes, std::as_writable_bytes(std::span(block)));
      if (!read_bytes.ok()) return;
      const size_t checksum = absl::HashOf(std::string_view(block.data(), *read_bytes));
      const absl::MutexLock lock(&mutex_);
      checksums_[{id, index}] = checksum;
    }
  }

  const proto::FileReaderSetup setup_;
  absl::flat_hash_map<dev_t, bool> is_disk_by_device_;
  absl::flat_hash_set<FileId> visited_ids_;
  std::multimap<uint64_t, MemoryFile> memory_files_;  // By size.
  mutable absl::Mutex mutex_;
  // By file and block index.
  absl::flat_hash_map<std::pair<FileId, uint64_t>, size_t> checksums_ ABSL_GUARDED_BY(mutex_);
};

MappedWriteWatch::MappedWriteWatch(std::span<const pid_t> own_pids, const MountTable& mounts,
                                   const proto::FileReaderSetup& setup)
    : scan_(std::make_shared<Scan>(mounts, setup)) {
  for (const pid_t pid : own_pids) scan_->VisitProcess(pid);
  const TimePoint deadline = Clock::now() + kScanTimeout;
  std::packaged_task<void()> task([scan = scan_, deadline] {
    for (const pid_t pid : FindProcesses([](pid_t) { return true; })) {
      if (Clock::now() >= deadline) return;
      PendingSteps::GetInstance().RunStep(pid, [&] { scan->VisitProcess(pid); });
    }
    scan->ComputeChecksums(deadline);
  });
  const std::future<void> result = task.get_future();
  std::thread(std::move(task)).detach();
  result.wait_until(deadline);
}

bool MappedWriteWatch::HasChanged(const proto::FileQuery& query, std::string_view data) const {
  return scan_->HasChanged(query, data);
}

}  // namespace flockfork
