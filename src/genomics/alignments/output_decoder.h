#pragma once

#include <string>

namespace flockfork {

// Returns the content of concatenated gzip, bzip2, xz, zstd or lz4 streams. Returns `output` itself
// if it has another format or is corrupt.
std::string DecompressOutput(const std::string& output);

}  // namespace flockfork
