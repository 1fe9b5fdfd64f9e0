#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/unique_fd.h"
#include "results/chunk_hash_cache.h"

namespace flockfork {

// A file that is deleted with the object, or at the daemon's next start, unless it is published.
class TemporaryFile {
 public:
  TemporaryFile(std::filesystem::path path, UniqueFd fd)
      : path_(std::move(path)), fd_(std::move(fd)) {}
  TemporaryFile(TemporaryFile&& other) noexcept = default;
  TemporaryFile& operator=(TemporaryFile&& other) noexcept;
  ~TemporaryFile();

  int GetFd() const { return fd_.Get(); }
  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;  // Unique, so that nothing has this name once the file is published.
  UniqueFd fd_;
};

// In place of a fork's ID, selects the replicas of the job history and of jobs' credentials.
inline constexpr char kJobReplicasId[] = "job-replicas";

// One host's results and logs, in one directory for each fork. Each `fork_id` can also be the ID
// of a stored image, or kJobReplicasId. Thread-safe.
class DataDirectory {
 public:
  // Creates `path` if necessary. Fails if it has another format version or another process uses it.
  static absl::StatusOr<std::unique_ptr<DataDirectory>> Open(const std::filesystem::path& path,
                                                             uint64_t min_free_bytes);

  // Precedes the first replica of format 3. Until then, earlier releases can open the directory.
  absl::Status RaiseFormatVersion() const;
  // Returns false if the disk has failed, or the directory has been deleted.
  bool IsAccessible() const;
  // Returns true while a call of ProbeDisk or IsReplaced has lasted longer than its timeout.
  bool IsStalled() const { return Clock::now() > probe_deadline_.load(); }

  // Only one thread may call these three.
  // Writes one byte through to the disk, and ignores errors.
  void ProbeDisk(Duration timeout);
  // Returns true if the path names a directory other than the one that is locked.
  bool IsReplaced(Duration timeout);
  // Locks the directory at the path and prepares it as Open does.
  absl::Status InitializeDirectory();

  // Returns ResourceExhausted unless `size_bytes` more would leave `min_free_bytes` free.
  absl::Status CheckDiskSpace(uint64_t size_bytes) const;
  // Returns the most that CheckDiskSpace allows.
  uint64_t GetAvailableBytes() const;
  // Runs `write`, which adds at most `size_bytes` to a file, if CheckDiskSpace allows them. Other
  // threads' checks count those bytes meanwhile.
  absl::Status WriteWithinLimit(uint64_t size_bytes, absl::FunctionRef<absl::Status()> write) const;

  // What is stored there is deleted at the daemon's next start.
  std::filesystem::path GetTemporaryDirectory() const;
  // The file is open for reading and writing.
  absl::StatusOr<TemporaryFile> CreateFile() const;
  // Renames `file` to `file_name`. It atomically replaces an existing file, and keeps its
  // confirmation.
  absl::Status PublishFile(const TemporaryFile& file, const std::string& fork_id,
                           const std::string& file_name) const;
  // Durably marks a replica as one that the ledger has listed. The mark outlasts a restore of etcd.
  absl::Status ConfirmFile(const std::string& fork_id, const std::string& file_name) const;
  // Makes the names of the published files of `fork_id` durable.
  absl::Status SyncNames(const std::string& fork_id) const;
  // Returns NotFound if the file does not exist.
  absl::StatusOr<UniqueFd> OpenFile(const std::string& fork_id, const std::string& file_name) const;

  struct Entry {
    std::string name;
    std::chrono::seconds age;  // Since the last modification.
    bool is_confirmed = false;
  };
  absl::StatusOr<std::filesystem::path> GetForkPath(const std::string& fork_id) const;
  std::vector<Entry> ListForks() const;
  std::vector<Entry> ListImages() const;
  std::vector<Entry> ListFiles(const std::string& fork_id) const;
  // Returns 0 if the file does not exist.
  std::chrono::seconds ReadFileAge(const std::string& fork_id, const std::string& file_name) const;
  absl::Status DeleteFile(const std::string& fork_id, const std::string& file_name) const;
  // Deletes the file if `is_obsolete` returns true, unless it was published or confirmed during
  // that call: another host then relies on it.
  absl::Status DeleteFileIf(const std::string& fork_id, const std::string& file_name,
                            absl::FunctionRef<absl::StatusOr<bool>()> is_obsolete) const;
  // Has the same effect on those calls as a confirmation.
  void CancelDeletion(const std::string& fork_id, const std::string& file_name) const;
  void DeleteForkIfEmpty(const std::string& fork_id) const;

  // Moves a file to the directory `quarantine`, where nothing deletes it.
  absl::Status QuarantineFile(const std::string& fork_id, const std::string& file_name) const;
  // Moves a file back from there, unless a file with other bytes has its name.
  void RecoverQuarantinedFile(const std::string& fork_id, const std::string& file_name) const;
  std::vector<Entry> ListQuarantinedForks() const;
  std::vector<Entry> ListQuarantinedFiles(const std::string& fork_id) const;
  std::vector<std::filesystem::path> ListQuarantinedFiles() const;

  // The ID of the etcd cluster whose ledger describes the files. 0 if none has been recorded.
  uint64_t ReadClusterId() const;
  absl::Status WriteClusterId(uint64_t cluster_id) const;

  // Tells the disk audit that a read has found a file corrupt or missing.
  using FileKey = ChunkHashCache::FileKey;
  void ReportDamage(FileKey file) const;
  // These return and forget the reports about forks, and those about images.
  std::set<FileKey> TakeDamageReports() const;
  std::set<std::string> TakeDamagedImageIds() const;

  ChunkHashCache& GetChunkHashCache() const { return chunk_hashes_; }

 private:
  DataDirectory(std::filesystem::path path, uint64_t min_free_bytes)
      : path_(std::move(path)), min_free_bytes_(min_free_bytes) {}
  absl::Status WriteMetadataFile(const std::string& file_name, const std::string& text) const;
  void CancelDeletions(const FileKey& file) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(confirmation_mutex_);

  std::filesystem::path path_;
  UniqueFd lock_;
  uint64_t min_free_bytes_;
  bool was_initialized_ = false;
  std::atomic<TimePoint> probe_deadline_ = TimePoint::max();
  mutable std::atomic<uint64_t> pending_write_bytes_ = 0;
  mutable std::atomic<bool> has_current_version_ = false;
  mutable ChunkHashCache chunk_hashes_;
  mutable absl::Mutex confirmation_mutex_;  // Orders ConfirmFile, PublishFile and DeleteFileIf.
  // For each call of DeleteFileIf: whether the deletion is still allowed.
  mutable std::multimap<FileKey, bool> pending_deletions_ ABSL_GUARDED_BY(confirmation_mutex_);
  mutable absl::Mutex mutex_;
  mutable std::set<FileKey> damaged_files_ ABSL_GUARDED_BY(mutex_);
  mutable std::set<std::string> damaged_image_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
