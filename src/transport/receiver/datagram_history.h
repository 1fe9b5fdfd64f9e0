#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "proto/transport.pb.h"
#include "transport/wire/datagram.h"

namespace flockfork {

// The datagrams of the group stream that some member may still lack, from which a member repairs
// its siblings' losses. They are stored in order of arrival, and the oldest make room.
class DatagramHistory {
 public:
  static constexpr size_t kMaxBytes = 16 << 20;

  // Copies `datagram`, unless `sequence` has been trimmed.
  void AddDatagram(Sequence sequence, std::span<const std::byte> datagram);

  // Discards the datagrams below `sequence`.
  void DiscardDatagramsBefore(Sequence sequence);

  // Returns those of the requested datagrams that are present. Valid until the next change.
  std::vector<SealedDatagram> FindDatagrams(const proto::RepairRequest& request);

 private:
  static constexpr size_t kChunkBytes = 256 << 10;

  struct Chunk {
    ByteBuffer bytes;
    Sequence max_sequence = 0;
  };
  struct Location {
    uint32_t chunk_number = 0;
    uint32_t offset = 0;
    uint32_t size = 0;  // 0 if the datagram has not arrived.
  };

  void AddChunk();
  void DiscardOldestChunk();

  std::deque<Chunk> chunks_;
  uint32_t first_chunk_number_ = 0;
  // The last one that was discarded, which is still in the CPU's cache.
  std::optional<ByteBuffer> spare_buffer_;
  std::deque<Location> locations_;
  Sequence first_sequence_ = 0;  // Of `locations_`.
};

}  // namespace flockfork
