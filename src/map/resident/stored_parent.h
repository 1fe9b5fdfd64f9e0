#pragma once

#include <absl/synchronization/mutex.h>

#include <optional>

#include "base/random.h"
#include "client/image_connection.h"
#include "protocol/map/control_protocol.h"

namespace flockfork {

// A stored image of the calling user, which stays pinned while this object exists. Thread-safe.
class StoredParent {
 public:
  // With `image_id`, the name that PinImage gets is ignored.
  explicit StoredParent(std::string admin_socket_path, const std::string& image_id = "");

  // Returns the serialized ProgramDescription, or std::nullopt if `name` has no detached parent.
  absl::StatusOr<std::optional<std::string>> PinImage(const std::string& name);
  // Returns once the image is on two disks, and has `name` unless that is empty.
  absl::Status StoreImage(const std::string& name, const proto::ImageCall::Store& store,
                          const std::string& description, const std::stop_token& stop_token);

  // Returns an empty string before either has succeeded.
  std::string GetImageId() const;
  // Returns the ID of the fork.
  absl::StatusOr<std::string> LaunchImage(const map_protocol::ForkCommand& order);

 private:
  // Returns the description in the reply.
  absl::StatusOr<std::string> CallAndKeepPin(proto::ImageCall call, TimePoint deadline,
                                             const std::string& description = "",
                                             const std::stop_token& stop_token = {});

  const std::string admin_socket_path_;
  mutable absl::Mutex mutex_;
  uint64_t pin_id_ ABSL_GUARDED_BY(mutex_) = GenerateRandom<uint64_t>();
  ImageConnection pin_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
