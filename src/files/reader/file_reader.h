// The logic of flockfork-file-reader, which has a parent's credentials and user namespace.
#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "files/reader/file_description.h"

namespace flockfork {

// Answers each query from the current state of the files. It follows no symbolic link, and reads
// nothing of procfs or sysfs. Changes the working directory.
class FileReader {
 public:
  // `directories` are as in FileRoots. An invalid descriptor stands for one that has been replaced.
  FileReader(const proto::FileReaderSetup& setup, std::map<std::string, UniqueFd> directories)
      : describer_(setup), directories_(std::move(directories)) {}

  // An error that the parent would get is an answer. DataLoss means that the file differs from the
  // query's expected version, and any other error may pass. The answer for a block has attributes
  // only if the file server's clock lags: the earliest change time by this host's clock.
  absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) const;

 private:
  // These two set errno on failure.
  UniqueFd OpenPath(const std::string& path, uint64_t flags) const;
  bool DescribeEntry(int directory_fd, const std::string& path,
                     proto::FileAttributes& attributes) const;

  // Returns an invalid descriptor if the parent lacks the permission.
  absl::StatusOr<UniqueFd> OpenDirectory(const std::string& path, uint64_t flags,
                                         const proto::FileQuery& query) const;
  absl::Status ReadAttributes(const proto::FileQuery& query, proto::FileAnswer& answer) const;
  void DescribeMountAccess(const std::string& path, proto::FileAnswer& answer) const;
  absl::Status ReadEntries(const proto::FileQuery& query, proto::FileAnswer& answer) const;
  absl::Status ReadBlock(const proto::FileQuery& query, proto::FileResult& result) const;
  // For an answer with EACCES. Its directory_handle becomes that of the directory that denies.
  absl::Status CheckDenial(const std::string& path, proto::FileAnswer& answer) const;

  const FileDescriber describer_;
  const std::map<std::string, UniqueFd> directories_;
};

}  // namespace flockfork
