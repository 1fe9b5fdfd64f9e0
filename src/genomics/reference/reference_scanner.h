#pragma once

#include <string>
#include <vector>

#include "proto/reference.pb.h"
#include "storage/job_storage.h"

namespace flockfork {

struct ScannedReference {
  proto::ReferenceIndex index;
  std::vector<std::string> md5_sums;  // Of each sequence, in hexadecimal.
};

// Reads the FASTA file or URL `name` once. It neither needs nor trusts a .fai file. If other hosts
// cannot read its ranges, as for a stream or for gzip other than BGZF, the bases go to a job file.
absl::StatusOr<ScannedReference> ScanReference(const std::string& name, JobStorage& storage);

}  // namespace flockfork
