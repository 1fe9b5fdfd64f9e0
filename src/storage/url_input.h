// S3 objects and HTTP resources as inputs.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "storage/input_stream.h"
#include "storage/storage_access.h"

namespace flockfork {

struct UrlDescription {
  proto::Location location;
  // Otherwise only OpenUrlStream can read it, and `location` can lack the size and the version.
  bool supports_ranges = false;
  bool has_size = false;
  bool has_bytes = false;
  bool has_private_server = false;
};

absl::StatusOr<UrlDescription> DescribeUrl(const std::string& url, const StorageAccess& access);

// Gives `description` the `version` of an earlier one. Fails if no mirror has that version.
absl::Status SelectUrlVersion(const proto::Location& version, UrlDescription& description,
                              const StorageAccess& access);

absl::Status ReadUrlRange(const proto::Location& location, uint64_t offset,
                          std::span<char> destination, const StorageAccess& access);

// `get_access` is called from another thread, for each request.
absl::StatusOr<std::unique_ptr<InputStream>> OpenUrlStream(
    const UrlDescription& description, const std::function<StorageAccess()>& get_access);

}  // namespace flockfork
