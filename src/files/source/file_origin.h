#pragma once

#include "base/status.h"
#include "proto/files.pb.h"

namespace flockfork {

// Reads a parent's files as of its fork instant. Thread-safe.
class FileOrigin {
 public:
  virtual ~FileOrigin() = default;

  // The answer has its digest, and a block also its data. Fails as FileReader::AnswerQuery does, or
  // with Unavailable.
  virtual absl::StatusOr<proto::FileResult> AnswerQuery(const proto::FileQuery& query) = 0;
};

}  // namespace flockfork
