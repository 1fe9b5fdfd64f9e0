// An output that any host writes in parts, and that appears whole or not at all: a regular file or
// an S3 object. A stream is written with OutputFile instead.
//
// The caller binds each part's index and offset to one content for good. Other bytes need
// AbortDestination and a new destination.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "storage/credential_source.h"
#include "storage/storage_access.h"

namespace flockfork {

// How long the abort of an upload waits for running writes. MinIO stores a part that overlaps the
// abort, and no request can delete it then.
inline constexpr Duration kPartWriteTimeout = 2s;

struct DestinationOptions {
  uint64_t epoch = 0;
  bool has_index = false;
  // Otherwise the cleanup process aborts the destination once this process has ended.
  bool outlives_process = false;
};

// The suffixes of the indexes that jobs publish.
inline constexpr const char* kOutputIndexSuffixes[] = {".bai", ".csi", ".crai"};

struct OutputIndex {
  std::string suffix;  // Such as ".bai". Empty for no index.
  std::string content;
};

// Returns the bytes of a part that has been written. Must be thread-safe.
using PartLoader = std::function<absl::StatusOr<std::string>(uint32_t part_index)>;

// Returns whether `name` is "-", a descriptor link, a FIFO or a device.
bool IsStreamOutput(const std::string& name);

// `name` is a path or an s3:// URL. Fails if the output could not be created or replaced.
absl::StatusOr<proto::Destination> BeginDestination(const std::string& name,
                                                    const DestinationOptions& options,
                                                    const StorageAccess& access);

// Precedes the exit of this process. Makes BeginDestination fail, and waits for its running calls,
// since only their replies have the IDs of the uploads.
void StopDestinationCreation(Duration timeout);

// Begins a destination and aborts it.
absl::StatusOr<proto::Destination> ProbeDestination(const std::string& name,
                                                    const StorageAccess& access);

// Returns once the part is durable. Parts can be written in any order, and repeatedly.
absl::StatusOr<proto::PartReceipt> WritePart(const proto::Destination& destination,
                                             uint32_t part_index, uint64_t offset,
                                             std::string_view bytes, const StorageAccess& access);

// Writes the `parts` of an upload again that its server does not list, and updates their ETags.
// Returns DataLoss if `load_part` fails.
absl::Status RepairParts(const proto::Destination& destination,
                         std::vector<proto::PartReceipt>& parts, const PartLoader& load_part,
                         const StorageAccess& access);

// Call it after the last part. It can change `destination`, and FenceDestination recognizes the
// published output only by the new value.
absl::Status SealDestination(proto::Destination& destination);

// Publishes the output. `parts` has all parts in their order, and is empty for an empty output. For
// a file, it first deletes the earlier indexes, and then publishes `index`; an object needs
// FileStager for that. With `load_part`, it repairs an upload. After an error, only
// FenceDestination tells whether the output is published. An upload's `condition` is a header such
// as If-Match, whose refusal gives AlreadyExists.
absl::Status CommitDestination(const proto::Destination& destination,
                               std::span<const proto::PartReceipt> parts, const OutputIndex& index,
                               const StorageAccess& access, const PartLoader& load_part = {},
                               const std::string& condition = "");

// Deletes the parts, and makes later writes and commits fail. Does nothing after a commit.
absl::Status AbortDestination(const proto::Destination& destination, const StorageAccess& access);

// Makes later writes and commits fail, and deletes the parts. Returns whether
// the output is published. An error leaves that open.
absl::StatusOr<bool> FenceDestination(const proto::Destination& destination,
                                      const StorageAccess& access);

// Lets a cleanup process that starts later renew the keys of its requests. Not thread-safe.
void SetCleanupCredentials(std::shared_ptr<CredentialSource> credentials);
StorageAccess GetCleanupAccess(const proto::AbandonedUpload& upload);

}  // namespace flockfork
