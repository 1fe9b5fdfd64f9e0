#pragma once

#include "maintenance/host_context.h"
#include "proto/job_hosts.grpc.pb.h"
#include "rpc/status.h"

namespace flockfork {

template <typename Stub, typename Request, typename Reply>
using StubMethod = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);

template <typename Stub, typename Request, typename Reply>
absl::StatusOr<Reply> CallHost(const HostContext& context, const proto::HostReference& host,
                               StubMethod<Stub, Request, Reply> method, const Request& request,
                               Duration timeout) {
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + timeout);
  Stub stub(context.channels.GetChannel(host));
  Reply reply;
  const absl::Status status = FromGrpcStatus((stub.*method)(&call, request, &reply));
  FF_RETURN_IF_ERROR(AddContext(status, host.name()));
  return reply;
}

// Returns Unavailable at once if `host_name` has no lease.
template <typename Stub, typename Request, typename Reply>
absl::StatusOr<Reply> CallHost(const HostContext& context, const std::string& host_name,
                               StubMethod<Stub, Request, Reply> method, const Request& request,
                               Duration timeout) {
  FF_ASSIGN_OR_RETURN(const proto::HostReference host,
                      context.hosts.FindLiveHost(host_name, GetEtcdDeadline()));
  return CallHost(context, host, method, request, timeout);
}

inline proto::JobReference MakeJobReference(const std::string& job_id, int64_t revision = 0) {
  proto::JobReference reference;
  reference.set_job_id(job_id);
  reference.set_revision(revision);
  return reference;
}

}  // namespace flockfork
