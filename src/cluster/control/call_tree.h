// Makes the same Control call to many hosts through a tree of depth two, so that the coordinator's
// CPU time and new TLS connections grow with the square root of their number. See
// journal/start-tree.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/control/control_client.h"

namespace flockfork {

// A call that a host can receive twice, from a forwarder and from the coordinator.
template <typename Request, typename Reply>
struct ForwardableMethod {
  proto::ForwardCallsRequest::Method id;
  ControlClient::Method<Request, Reply> start;
};

inline constexpr ForwardableMethod<proto::ReserveCloneRequest, proto::ReserveCloneReply>
    kReserveClone{proto::ForwardCallsRequest::RESERVE_CLONE,
                  &ControlClient::Stub::AsyncReserveClone};
inline constexpr ForwardableMethod<proto::RestoreCloneRequest, proto::EmptyReply> kRestoreClone{
    proto::ForwardCallsRequest::RESTORE_CLONE, &ControlClient::Stub::AsyncRestoreClone};
inline constexpr ForwardableMethod<proto::ReleaseCloneRequest, proto::EmptyReply> kReleaseClone{
    proto::ForwardCallsRequest::RELEASE_CLONE, &ControlClient::Stub::AsyncReleaseClone};

// One host's call in a tree. Its callback runs once, with the first outcome to arrive.
class TreeCall : public std::enable_shared_from_this<TreeCall> {
 public:
  using Callback = std::function<void(const absl::Status&, const std::string& serialized_reply)>;
  using DirectStarter = std::function<ControlClient::CallId(Callback)>;

  TreeCall(ControlClient& client, DirectStarter start_direct_call, Callback on_finish)
      : client_(client),
        start_direct_call_(std::move(start_direct_call)),
        on_finish_(std::move(on_finish)) {}

  // Makes the coordinator call the host itself, unless it has done so or the call has finished.
  // That happens by itself if the forwarder fails, but not if it is slow or silent.
  void CallDirectly();
  // Abandons the direct call, if there is one, and makes another.
  void RepeatDirectly();
  void FinishCall(const absl::Status& status, const std::string& serialized_reply);

 private:
  ControlClient& client_;
  const DirectStarter start_direct_call_;
  Callback on_finish_;  // Empty once it has run.
  std::optional<ControlClient::CallId> direct_call_id_;
};

// Returns groups of indexes into `hosts`. The first host of each is called directly, and forwards
// the calls of the others. A host's group depends little on the other hosts, so that the steps of a
// fork, and successive forks, use the same connections.
std::vector<std::vector<size_t>> GroupHosts(std::span<const proto::HostReference> hosts,
                                            size_t min_tree_host_count);

// The calls of one method that start together. Not thread-safe.
class CallTree {
 public:
  // With fewer than `min_tree_host_count` calls, all are direct.
  CallTree(ControlClient& client, size_t min_tree_host_count, TimePoint deadline)
      : client_(client), min_tree_host_count_(min_tree_host_count), deadline_(deadline) {}

  // `host` gets `request` merged into the shared request of Start.
  template <typename Request, typename Reply>
  std::shared_ptr<TreeCall> AddCall(const proto::HostReference& host,
                                    ForwardableMethod<Request, Reply> method,
                                    const Request& request,
                                    std::type_identity_t<ControlClient::Callback<Reply>> on_finish);

  // Starts the calls, which outlive this object. Call it once.
  void Start(const google::protobuf::MessageLite& shared_request);

 private:
  void StartForwarder(const proto::HostReference& forwarder, std::span<const size_t> call_indexes);

  ControlClient& client_;
  const size_t min_tree_host_count_;
  const TimePoint deadline_;
  const std::shared_ptr<std::string> shared_request_ = std::make_shared<std::string>();
  proto::ForwardCallsRequest::Method method_id_{};
  // These three have one element for each call.
  std::vector<proto::HostReference> hosts_;
  std::vector<std::string> requests_;
  std::vector<std::shared_ptr<TreeCall>> calls_;
};

// The forwarder's side: makes the calls of `request`, and streams their outcomes to `writer` until
// all have finished or `context` is cancelled.
absl::Status ForwardCalls(ChannelPool& channels, const proto::ForwardCallsRequest& request,
                          grpc::ServerContext& context,
                          grpc::ServerWriter<proto::ForwardCallsReply>& writer);

// Starts one call from its serialized parts. Concatenated messages parse as their merge.
template <typename Request, typename Reply>
ControlClient::CallId StartSerializedCall(ControlClient& client, const proto::HostReference& host,
                                          ForwardableMethod<Request, Reply> method,
                                          const std::string& serialized_request, TimePoint deadline,
                                          TreeCall::Callback on_finish) {
  Request request;
  if (!request.ParseFromString(serialized_request)) request.Clear();  // The host refuses it.
  return client.StartCall(
      host, method.start, request, deadline,
      [on_finish = std::move(on_finish)](const absl::Status& status, const Reply& reply) {
        on_finish(status, reply.SerializeAsString());
      });
}

template <typename Request, typename Reply>
std::shared_ptr<TreeCall> CallTree::AddCall(
    const proto::HostReference& host, ForwardableMethod<Request, Reply> method,
    const Request& request, std::type_identity_t<ControlClient::Callback<Reply>> on_finish) {
  method_id_ = method.id;
  hosts_.push_back(host);
  auto start_direct_call = [&client = client_, host, method, shared_request = shared_request_,
                            own_request = requests_.emplace_back(request.SerializeAsString()),
                            deadline = deadline_](TreeCall::Callback callback) {
    return StartSerializedCall(client, host, method, *shared_request + own_request, deadline,
                               std::move(callback));
  };
  auto parse_reply = [on_finish = std::move(on_finish)](const absl::Status& status,
                                                        const std::string& serialized_reply) {
    Reply reply;
    const bool is_parsed = reply.ParseFromString(serialized_reply);
    on_finish(is_parsed ? status : absl::InternalError("the reply is malformed"), reply);
  };
  return calls_.emplace_back(
      std::make_shared<TreeCall>(client_, std::move(start_direct_call), std::move(parse_reply)));
}

}  // namespace flockfork
