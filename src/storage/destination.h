// An output that any host writes in parts, and that appears whole or not at all: a regular file or
// an S3 object. A stream is written with OutputFile instead.
//
// The caller binds each part's index and offset to one content for good. Other bytes need
// AbortDestination and a new destination.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/storage_access.h"

namespace flockfork {

struct DestinationOptions {
  uint64_t epoch = 0;
  bool has_index = false;
  // Otherwise the cleanup process aborts the destination once this process has ended.
  bool outlives_process = false;
};

struct OutputIndex {
  std::string suffix;  // Such as ".bai". Empty for no index.
  std::string content;
};

// Returns whether `name` is "-", a descriptor link, a FIFO or a device.
bool IsStreamOutput(const std::string& name);

// `name` is a path or an s3:// URL. Fails if the output could not be created or replaced.
absl::StatusOr<proto::Destination> BeginDestination(const std::string& name,
                                                    const DestinationOptions& options,
                                                    const StorageAccess& access);

// Begins a destination and aborts it.
absl::StatusOr<proto::Destination> ProbeDestination(const std::string& name,
                                                    const StorageAccess& access);

// Returns once the part is durable. Parts can be written in any order, and repeatedly.
absl::StatusOr<proto::PartReceipt> WritePart(const proto::Destination& destination,
                                             uint32_t part_index, uint64_t offset,
                                             std::string_view bytes, const StorageAccess& access);

// Deletes the indexes of an earlier output, and then publishes the output and `index`. `parts` has
// all parts in their order, and is empty for an empty output.
absl::Status CommitDestination(const proto::Destination& destination,
                               std::span<const proto::PartReceipt> parts, const OutputIndex& index,
                               const StorageAccess& access);

// Deletes the parts, and makes later writes and commits fail. Does nothing after a commit, and to a
// file that a later epoch has taken over. With the epoch UINT64_MAX, it overrides every owner.
absl::Status AbortDestination(const proto::Destination& destination, const StorageAccess& access);

// Returns the destination for `epoch`, which exceeds all earlier ones. Receipts stay valid, and an
// earlier epoch can no longer change what is published. Errors are AlreadyExists if the output and
// its index are published, and DataLoss if the caller must begin a new destination.
absl::StatusOr<proto::Destination> TakeOverDestination(const proto::Destination& destination,
                                                       uint64_t epoch, const StorageAccess& access);

// Replaces the small file or object `name`, such as a report, or writes to the stream `name`.
absl::Status WriteWholeOutput(const std::string& name, std::string_view content,
                              const StorageAccess& access);

}  // namespace flockfork
