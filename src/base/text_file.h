// Whole-file access to small files: configuration, certificates, procfs and sysfs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Returns OutOfRange if the file is larger than `max_size_bytes`.
absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path,
                                         size_t max_size_bytes = size_t{64} << 20);

// The same from the offset of `fd` on. `name` is for messages.
absl::StatusOr<std::string> ReadToEnd(int fd, const std::string& name, size_t max_size_bytes);

// Creates `path` with `mode`, or truncates it, and writes `text`. Neither atomic nor durable.
absl::Status WriteTextFile(const std::filesystem::path& path, std::string_view text,
                           mode_t mode = 0644);

}  // namespace flockfork
