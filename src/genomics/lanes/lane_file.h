#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "genomics/compression/shared_bytes.h"
#include "storage/job_storage.h"

namespace flockfork {

// The stored bytes of one lane.
class LaneFile {
 public:
  explicit LaneFile(std::string path) { location_.set_name(std::move(path)); }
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
  const std::string& GetPath() const { return location_.name(); }

  // Returns another reader of the lane, from its start. Fails if it can be read only once.
  virtual absl::StatusOr<std::unique_ptr<LaneFile>> ReopenLane() const {
    return absl::UnimplementedError("a stream can be read only once");
  }

  // Has only a name if no other host can read the stored bytes.
  const proto::Location& GetLocation() const { return location_; }
  void SetLocation(proto::Location location) { location_ = std::move(location); }
  // Returns an EncodingRequest::MateSelection, which is not 0 if the location has the lane as BAM.
  virtual uint32_t GetBamMates() const { return 0; }
  // Returns whether ReadRange and other hosts get the bytes of ReadChunk.
  bool HasRanges() const { return GetSize().has_value() && location_.size_bytes() > 0; }

 private:
  // Returns 0 only at the end of the file.
  virtual absl::StatusOr<size_t> ReadBytes(std::span<char> buffer,
                                           const std::stop_token& stop_token) = 0;

  proto::Location location_;
};

using LaneFiles = std::vector<std::unique_ptr<LaneFile>>;

// Reads fail once the file has been modified. Without `detects_mapped_writes`, which can make the
// first read slow, only its size and modification time show that.
absl::StatusOr<std::unique_ptr<LaneFile>> OpenRegularLane(const std::string& path,
                                                          bool detects_mapped_writes = true);

// Opens the lanes of each `--input` value. The streams of two inputs refer to each other, so none
// may be destroyed while another is being read.
absl::StatusOr<std::vector<LaneFiles>> OpenInputLanes(std::span<const std::string> inputs,
                                                      JobStorage& storage);

}  // namespace flockfork
