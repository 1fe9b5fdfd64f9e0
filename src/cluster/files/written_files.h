// Keeps what a clone has written to served paths, which would otherwise end with it.
#pragma once

#include <string>

#include "files/view/private_layers.h"
#include "results/data_directory.h"

namespace flockfork {

// Whether the archive would contain `entry`.
bool IsWrittenFile(const PrivateLayers::Entry& entry);

// Stores the regular files and symbolic links of `layers` as a tar archive beside the attempt's
// log, without the caches of runtimes. Returns a line for that log, which is empty without files.
absl::StatusOr<std::string> ArchiveWrittenFiles(const PrivateLayers& layers,
                                                const DataDirectory& directory,
                                                const std::string& fork_id, uint32_t clone_id,
                                                uint32_t attempt);

// Returns the path of one file that the archive would contain now, or an empty string.
std::string FindWrittenFile(const PrivateLayers& layers);

// Lets the next daemon archive the files of an attempt that ends with this one.
void RecordLayerOwner(const PrivateLayers& layers, const std::string& fork_id, uint32_t clone_id,
                      uint32_t attempt);
// Does that for `layer_directory`, and deletes it.
void RecoverWrittenFiles(const std::filesystem::path& layer_directory,
                         const DataDirectory& directory);

}  // namespace flockfork
