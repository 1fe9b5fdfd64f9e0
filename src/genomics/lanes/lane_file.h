#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "genomics/compression/shared_bytes.h"

namespace flockfork {

// The stored bytes of one lane.
class LaneFile {
 public:
  explicit LaneFile(std::string path) : path_(std::move(path)) {}
  virtual ~LaneFile() = default;

  // Works as a ChunkReader.
  absl::StatusOr<SharedBytes> ReadChunk(const std::stop_token& stop_token);

  // Fills `buffer` from `offset`, except at the end of the file. Thread-safe. Fails for a stream.
  virtual absl::StatusOr<size_t> ReadRange(uint64_t /*offset*/, std::span<char> /*buffer*/) const {
    return absl::UnimplementedError("a stream has no offsets");
  }

  // For a lane that another process reads: call it before and after that. Fails if the file has
  // changed.
  virtual absl::Status CheckUnchanged() const { return absl::OkStatus(); }

  // Returns std::nullopt for a stream.
  virtual std::optional<uint64_t> GetSize() const = 0;
  const std::string& GetPath() const { return path_; }

 private:
  // Returns 0 only at the end of the file.
  virtual absl::StatusOr<size_t> ReadBytes(std::span<char> buffer,
                                           const std::stop_token& stop_token) = 0;

  std::string path_;
};

using LaneFiles = std::vector<std::unique_ptr<LaneFile>>;

// Reads fail once the file has been modified. Without `detects_mapped_writes`, which can make the
// first read slow, only its size and modification time show that.
absl::StatusOr<std::unique_ptr<LaneFile>> OpenRegularLane(const std::string& path,
                                                          bool detects_mapped_writes = true);

// Opens the lanes of each `--input` value. The streams of two inputs refer to each other, so none
// may be destroyed while another is being read.
absl::StatusOr<std::vector<LaneFiles>> OpenInputLanes(std::span<const std::string> inputs);

}  // namespace flockfork
