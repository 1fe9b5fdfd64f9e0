// Appends a protobuf message to bulk data, which can so be streamed and is never copied by a
// parser. A trailer is the message, its size as a little-endian 32-bit integer, and four magic
// bytes.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

std::string SerializeTrailer(const google::protobuf::MessageLite& message);

// Removes the trailer from the end of `bytes`.
absl::Status TakeTrailer(std::string_view& bytes, google::protobuf::MessageLite& message);

template <typename Message>
absl::StatusOr<Message> TakeTrailer(std::string_view& bytes) {
  Message message;
  FF_RETURN_IF_ERROR(TakeTrailer(bytes, message));
  return message;
}

}  // namespace flockfork
