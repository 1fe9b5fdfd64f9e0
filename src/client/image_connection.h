#pragma once

#include <stop_token>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "proto/image_calls.pb.h"

namespace flockfork {

// An ImageCall that the daemon has answered. An image that it has pinned stays pinned while
// `socket` is open at both ends.
struct ImageConnection {
  bool IsOpen() const;

  proto::ImageReply reply;
  UniqueFd socket;
};

// `program_description` is for ImageCall::Store.
absl::StatusOr<ImageConnection> CallImages(const std::string& admin_socket_path,
                                           const proto::ImageCall& call, TimePoint deadline,
                                           const std::string& program_description = "",
                                           const std::stop_token& stop_token = {});

// For a call that neither stores nor launches an image.
inline TimePoint GetImageCallDeadline() { return Clock::now() + 90s; }

}  // namespace flockfork
