#pragma once

#include <absl/base/call_once.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/condition_variable.h"
#include "base/status.h"
#include "checkpoint/files/file_roots.h"
#include "files/source/file_origin.h"
#include "files/source/mapped_writes.h"
#include "files/source/name_log.h"
#include "files/source/removal_watch.h"
#include "files/view/copied_directories.h"

namespace flockfork {

// The flockfork-file-reader processes of one parent, which start on demand. Thread-safe.
class ReaderPool final : public FileOrigin {
 public:
  using ProcessLister = std::function<std::vector<pid_t>()>;

  // `list_processes` returns the parent and its descendants. It can be null.
  ReaderPool(std::shared_ptr<const FileRoots> roots, const proto::Descriptor& descriptor,
             ProcessLister list_processes = nullptr,
             std::optional<NameLog::Options> name_log_options = std::nullopt);
  // `roots` replaces the directory paths and the fork time of `setup`.
  ReaderPool(std::shared_ptr<const FileRoots> roots, proto::FileReaderSetup setup);
  ~ReaderPool() override;

  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) override;
  // For a fork whose first query can come late. That query starts the watch otherwise.
  void StartRemovalWatch();

 private:
  class Reader;

  absl::StatusOr<std::unique_ptr<Reader>> AcquireReader();
  absl::StatusOr<proto::FileResult> CallReader(const proto::FileQuery& query);
  void StartWatches();
  absl::Status CheckMount(const proto::FileQuery& query) const;
  bool IsCopiedSinceFork(const std::string& path, const proto::FileAttributes& attributes) const;
  void ApplyRenameWatch(const std::string& path, proto::FileAttributes& attributes) const;
  // `path` is that of `query` or of one of its entries. Fails for a file that can have lost a
  // permission, since a clone's kernel would deny the access without a request to the view.
  absl::Status CompleteAttributes(const proto::FileQuery& query, const std::string& path,
                                  proto::FileAttributes& attributes) const;
  absl::Status CheckBlock(const proto::FileQuery& query, proto::FileResult& result) const;
  absl::Status ApplyRemovalWatch(const proto::FileQuery& query, proto::FileAnswer& answer) const;
  absl::Status ApplyWhiteouts(const proto::FileQuery& query, proto::FileAnswer& answer) const;
  // A null `reader` has ended.
  void ReleaseReader(std::unique_ptr<Reader> reader);

  const std::shared_ptr<const FileRoots> roots_;
  proto::FileReaderSetup setup_;
  // From the first query on, so that a fork without served mounts costs nothing.
  absl::once_flag watch_flag_;
  ProcessLister list_processes_;
  std::optional<NameLog::Options> name_log_options_;
  std::optional<NameLog> name_log_;
  absl::once_flag removal_watch_flag_;
  std::optional<RemovalWatch> removal_watch_;
  std::optional<OverlaySnapshot> overlay_snapshot_;
  std::optional<MappedWriteWatch> mapped_write_watch_;

  absl::Mutex mutex_;
  ConditionVariable reader_released_;
  std::vector<std::unique_ptr<Reader>> idle_readers_ ABSL_GUARDED_BY(mutex_);
  int busy_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
