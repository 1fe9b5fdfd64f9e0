#pragma once

#include <memory>
#include <vector>

#include "base/condition_variable.h"
#include "base/status.h"
#include "checkpoint/files/file_roots.h"
#include "proto/files.pb.h"

namespace flockfork {

// The flockfork-file-reader processes of one parent, which start on demand. Thread-safe.
class ReaderPool {
 public:
  ReaderPool(std::shared_ptr<const FileRoots> roots, const proto::Descriptor& descriptor);
  ~ReaderPool();

  // Fails as FileReader::AnswerQuery does, or with Unavailable.
  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query);

 private:
  class Reader;

  absl::StatusOr<std::unique_ptr<Reader>> AcquireReader();
  // A null `reader` has ended.
  void ReleaseReader(std::unique_ptr<Reader> reader);

  const std::shared_ptr<const FileRoots> roots_;
  proto::FileReaderSetup setup_;

  absl::Mutex mutex_;
  ConditionVariable reader_released_;
  std::vector<std::unique_ptr<Reader>> idle_readers_ ABSL_GUARDED_BY(mutex_);
  int busy_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
