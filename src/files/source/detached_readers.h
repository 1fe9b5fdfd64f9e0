#pragma once

#include <map>

#include "base/step_thread.h"
#include "files/source/reader_pool.h"

namespace flockfork {

// Lists the directories of `roots` that the credentials of `setup` cannot open by path.
void AddUnreachableDirectories(const FileRoots& roots, proto::FileReaderSetup& setup);

// Reads this host's files for the stored images of parents that have run here. Thread-safe.
class DetachedReaders {
 public:
  // Works as FileOrigin::AnswerQuery, with the credentials and the fork time of `setup`.
  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileReaderSetup& setup,
                                                const proto::FileQuery& query);

 private:
  struct Entry {
    std::shared_ptr<ReaderPool> readers;
    TimePoint expiry_time;
  };

  absl::StatusOr<std::shared_ptr<ReaderPool>> GetReaders(const proto::FileReaderSetup& setup);
  TimePoint EndIdleReaders();

  absl::Mutex mutex_;
  std::map<std::string, Entry> entries_by_setup_ ABSL_GUARDED_BY(mutex_);
  StepThread thread_{"ff-file-readers", [this] { return EndIdleReaders(); }};
};

}  // namespace flockfork
