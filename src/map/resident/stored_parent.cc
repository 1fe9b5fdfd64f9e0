#include "map/resident/stored_parent.h"

#include "guest/fork_arguments.h"

namespace flockfork {

StoredParent::StoredParent(std::string admin_socket_path, const std::string& image_id)
    : admin_socket_path_(std::move(admin_socket_path)) {
  pin_.reply.set_image_id(image_id);
}

absl::StatusOr<std::optional<std::string>> StoredParent::PinImage(const std::string& name) {
  proto::ImageCall call;
  call.set_name(name);
  call.mutable_pin()->set_needs_description(true);
  FF_ASSIGN_OR_RETURN(std::string description, CallAndKeepPin(call, GetImageCallDeadline()));
  return GetImageId().empty() ? std::nullopt : std::optional(std::move(description));
}

absl::Status StoredParent::StoreImage(const std::string& name, const proto::ImageCall::Store& store,
                                      const std::string& description,
                                      const std::stop_token& stop_token) {
  proto::ImageCall call;
  call.set_name(name);
  *call.mutable_store() = store;
  return CallAndKeepPin(call, TimePoint::max(), description, stop_token).status();
}

std::string StoredParent::GetImageId() const {
  const absl::MutexLock lock(&mutex_);
  return pin_.reply.image_id();
}

absl::StatusOr<std::string> StoredParent::LaunchImage(const map_protocol::ForkCommand& order) {
  proto::ImageCall call;
  absl::ReleasableMutexLock lock(&mutex_);
  const bool has_daemon_restarted = !pin_.IsOpen();
  lock.Release();
  if (has_daemon_restarted) {
    call.mutable_pin();
    FF_RETURN_IF_ERROR(CallAndKeepPin(call, GetImageCallDeadline()).status());
  }

  const ff_fork_attributes attributes = order.parameters.GetAttributes(order.clone_hosts.c_str());
  guest_protocol::ForkArguments arguments =
      guest::MakeForkArguments(order.parameters.options, attributes);
  arguments.timeout_ms = order.parameters.options.timeout_ms;
  call.set_image_id(GetImageId());
  proto::ImageCall::Launch& launch = *call.mutable_launch();
  launch.set_guest_protocol_version(guest_protocol::kVersion);
  launch.set_fork_arguments(&arguments, sizeof arguments);
  launch.set_clone_hosts(order.clone_hosts);
  FF_ASSIGN_OR_RETURN(
      const ImageConnection connection,
      CallImages(admin_socket_path_, call, GetImageCallDeadline() + arguments.timeout_ms * 1ms));
  return connection.reply.fork_id();
}

absl::StatusOr<std::string> StoredParent::CallAndKeepPin(proto::ImageCall call, TimePoint deadline,
                                                         const std::string& description,
                                                         const std::stop_token& stop_token) {
  {
    const absl::MutexLock lock(&mutex_);
    // The daemon removes the pin of an open connection once that is replaced.
    if (pin_.IsOpen()) pin_id_ = GenerateRandom<uint64_t>();
    call.set_pin_id(pin_id_);
    call.set_image_id(pin_.reply.image_id());
  }
  FF_ASSIGN_OR_RETURN(ImageConnection connection,
                      CallImages(admin_socket_path_, call, deadline, description, stop_token));
  const absl::MutexLock lock(&mutex_);
  pin_ = std::move(connection);
  return std::move(*pin_.reply.mutable_program_description());
}

}  // namespace flockfork
