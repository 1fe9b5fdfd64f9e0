// Recovers a result from replica files that are all damaged, in different blocks.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "results/chunk_codec.h"

namespace flockfork {

// Returns the bytes at [offset, offset + size) of one replica file, as far as they are readable.
using FileBytesReader = std::function<absl::StatusOr<std::string>(uint64_t offset, uint64_t size)>;

// Passes the chunks of the result of `record` to `consume`, which must verify their digest. Takes
// each block from a file in which its checksum is right, and returns DataLoss if there is none.
// The files have equal layouts, because chunks travel as they are stored. Their headers, hashes and
// tables are not used.
absl::Status CombineReplicaFiles(const proto::ResultRecord& record,
                                 const std::vector<FileBytesReader>& files,
                                 const ChunkConsumer& consume);

}  // namespace flockfork
