#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "cluster/fork_image.h"

namespace flockfork {

class DataDirectory;

// Makes this host independent of the memory servers of `image`: fetches all memory, and copies the
// open files with `served_file_indexes` to `data_directory`. Returns Cancelled once `is_needed`
// returns false.
absl::Status FetchImage(const ForkImage& image, std::span<const int> served_file_indexes,
                        const DataDirectory& data_directory, absl::FunctionRef<bool()> is_needed);

}  // namespace flockfork
