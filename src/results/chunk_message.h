// Conversions between a chunk and its message.
#pragma once

#include "proto/results.pb.h"
#include "results/chunk_codec.h"

namespace flockfork {

// The result refers to the data of `message`.
inline EncodedChunk ViewChunk(const proto::Chunk& message) {
  return {std::as_bytes(std::span(message.data())), message.is_compressed()};
}

// Reuses the capacity of `message`.
inline void CopyChunk(EncodedChunk chunk, proto::Chunk& message) {
  message.mutable_data()->assign(reinterpret_cast<const char*>(chunk.data.data()),
                                 chunk.data.size());
  message.set_is_compressed(chunk.is_compressed);
}

}  // namespace flockfork
