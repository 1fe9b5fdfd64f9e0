#include "job_files/job_file_client.h"

#include <array>
#include <map>
#include <random>

#include "base/parallel.h"
#include "base/random.h"
#include "base/sleep.h"
#include "base/socket_io.h"
#include "protocol/framing.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

constexpr size_t kMaxConcurrentReads = 8;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMountQueryTimeout = 3s;
// Beyond the request's own timeout, which the daemon enforces.
constexpr Duration kDaemonTimeout = 60s;

uint32_t ToWholeMilliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(duration, Duration())).count();
}

absl::Status GetReplyStatus(const proto::JobFileReply& reply) {
  return {static_cast<absl::StatusCode>(reply.error_code()), reply.error_message()};
}

}  // namespace

struct JobFileClient::ReadCall {
  explicit ReadCall(const std::string& host) { request.add_hosts(host); }

  size_t GetFreeBytes() const {
    return request.read().sizes_size() < kMaxJobFileCountPerRequest
               ? kMaxJobFileReadBytes - size_bytes
               : 0;
  }

  void AddExtent(uint64_t file_id, uint64_t offset, std::span<char> destination) {
    request.mutable_read()->add_file_ids(file_id);
    request.mutable_read()->add_offsets(offset);
    request.mutable_read()->add_sizes(destination.size());
    size_bytes += destination.size();
    if (!buffers.empty() && buffers.back().data() + buffers.back().size() == destination.data()) {
      buffers.back() = {buffers.back().data(), buffers.back().size() + destination.size()};
    } else {
      buffers.push_back(destination);
    }
  }

  void ReportLosses(JobFileLosses* all_losses) {
    if (all_losses == nullptr) return;
    all_losses->unreachable_hosts.merge(losses.unreachable_hosts);
    all_losses->missing_file_ids.merge(losses.missing_file_ids);
  }

  proto::JobFileRequest request;
  std::vector<std::span<char>> buffers;
  size_t size_bytes = 0;  // Requested, and after the call received.
  JobFileLosses losses;
  absl::Status status;
};

std::string JobFileClient::GenerateToken() {
  const auto bytes = GenerateRandom<std::array<char, kJobTokenBytes>>();
  return {bytes.begin(), bytes.end()};
}

absl::StatusOr<UniqueFd> JobFileClient::SendRequest(proto::JobFileRequest request,
                                                    int attached_fd) const {
  UniqueFd socket;
  if (const int error = ConnectUnixSocket(socket_path_.c_str(), socket); error != 0) {
    return absl::UnavailableError(
        absl::ErrnoToStatus(-error, "cannot connect to flockforkd at " + socket_path_).message());
  }
  const guest_protocol::Request header{.operation = guest_protocol::Operation::kAccessJobFiles};
  FF_RETURN_IF_ERROR(ToTransferStatus(SendAll(socket.Get(), &header, sizeof header)));
  request.set_token(token_);
  FF_RETURN_IF_ERROR(SendFrame(socket.Get(), request, attached_fd));
  return socket;
}

absl::StatusOr<proto::JobFileReply> JobFileClient::CallDaemon(proto::JobFileRequest request,
                                                              int attached_fd,
                                                              UniqueFd* received_fd) const {
  FF_ASSIGN_OR_RETURN(const UniqueFd socket, SendRequest(std::move(request), attached_fd));
  proto::JobFileReply reply;
  absl::Status status =
      ReceiveFrame(socket.Get(), reply, kMaxJobFileFrameBytes, kDaemonTimeout, received_fd);
  if (!status.ok()) return absl::UnavailableError(AddContext(status, "flockforkd").message());
  FF_RETURN_IF_ERROR(GetReplyStatus(reply));
  return reply;
}

absl::Status JobFileClient::CheckMount(const std::string& host,
                                       const proto::JobFileRequest::MountQuery& query) const {
  proto::JobFileRequest request;
  request.add_hosts(host);
  request.set_timeout_ms(ToWholeMilliseconds(kMountQueryTimeout));
  *request.mutable_mount_query() = query;
  return CallDaemon(request).status();
}

absl::StatusOr<JobFile> JobFileClient::CreateFile() const {
  return OpenFile(GenerateRandom<uint64_t>() & ~kPublishedJobFileBit);
}

absl::StatusOr<JobFile> JobFileClient::OpenFile(uint64_t file_id) const {
  proto::JobFileRequest request;
  request.set_opened_file_id(file_id);
  JobFile file;
  FF_ASSIGN_OR_RETURN(const auto reply, CallDaemon(request, /*attached_fd=*/-1, &file.fd));
  if (!file.fd.IsValid()) return absl::UnavailableError("the limit of open files is reached");
  file.name.set_host(reply.host());
  file.name.set_file_id(file_id);
  file.min_free_disk_bytes = reply.min_free_disk_bytes();
  return file;
}

absl::StatusOr<proto::JobFileName> JobFileClient::PublishFile(int fd, uint64_t file_id) const {
  proto::JobFileName name;
  name.set_file_id(file_id | kPublishedJobFileBit);
  proto::JobFileRequest request;
  request.set_published_file_id(name.file_id());
  FF_ASSIGN_OR_RETURN(const auto reply, CallDaemon(request, fd));
  name.set_host(reply.host());
  return name;
}

absl::StatusOr<proto::JobFileReply> JobFileClient::TryRead(
    ReadCall& call, Duration timeout, const std::stop_token& stop_token) const {
  call.request.set_timeout_ms(ToWholeMilliseconds(timeout));
  FF_ASSIGN_OR_RETURN(const UniqueFd socket, SendRequest(call.request));
  const std::stop_callback end_wait(stop_token, [fd = socket.Get()] { shutdown(fd, SHUT_RDWR); });
  proto::JobFileReply reply;
  FF_RETURN_IF_ERROR(
      ReceiveFrame(socket.Get(), reply, kMaxJobFileFrameBytes, timeout + kDaemonTimeout));
  size_t remaining_bytes = reply.data_bytes();
  for (const std::span<char> buffer : call.buffers) {
    const size_t size_bytes = std::min(buffer.size(), remaining_bytes);
    FF_RETURN_IF_ERROR(ToTransferStatus(ReceiveAll(socket.Get(), buffer.data(), size_bytes)));
    remaining_bytes -= size_bytes;
  }
  return reply;
}

absl::Status JobFileClient::RunRead(ReadCall& call, const JobFileReadOptions& options) const {
  const TimePoint deadline = Clock::now() + options.timeout;
  absl::StatusOr<proto::JobFileReply> reply;
  do {
    reply = TryRead(call, deadline - Clock::now(), options.stop_token);
  } while ((!reply.ok() || absl::IsUnavailable(GetReplyStatus(*reply))) &&
           Clock::now() + kRetryInterval < deadline &&
           SleepUnlessStopped(kRetryInterval, options.stop_token));
  if (options.stop_token.stop_requested()) return absl::CancelledError("the read was stopped");
  if (!reply.ok()) return absl::UnavailableError(reply.status().message());

  const std::string& host = call.request.hosts(0);
  if (reply->error_code() != 0) {
    // DataLoss is the answer of a host that cannot read a published file.
    if (!absl::IsDataLoss(GetReplyStatus(*reply))) call.losses.unreachable_hosts.insert(host);
    return absl::DataLossError(
        absl::StrCat("cannot read the job's files on ", host, ": ", reply->error_message()));
  }
  if (const auto& file_ids = reply->missing_file_ids(); !file_ids.empty()) {
    call.losses.missing_file_ids.insert(file_ids.begin(), file_ids.end());
    return absl::DataLossError(
        absl::StrFormat("the job's file %016x on %s is missing or truncated", file_ids[0], host));
  }
  call.size_bytes = reply->data_bytes();
  return absl::OkStatus();
}

absl::Status JobFileClient::ReadExtents(std::span<const proto::JobFileExtent> extents,
                                        std::span<char> destination,
                                        const JobFileReadOptions& options) const {
  std::vector<ReadCall> calls;
  std::map<std::string, size_t> last_call_indexes;  // By host.
  for (const proto::JobFileExtent& extent : extents) {
    FF_CHECK(extent.size_bytes() <= destination.size());
    for (uint64_t added_bytes = 0; added_bytes < extent.size_bytes();) {
      size_t& index =
          last_call_indexes.try_emplace(extent.file().host(), calls.size()).first->second;
      if (index == calls.size() || calls[index].GetFreeBytes() == 0) {
        index = calls.size();
        calls.emplace_back(extent.file().host());
      }
      const size_t size = std::min(extent.size_bytes() - added_bytes, calls[index].GetFreeBytes());
      calls[index].AddExtent(extent.file().file_id(), extent.offset() + added_bytes,
                             destination.first(size));
      destination = destination.subspan(size);
      added_bytes += size;
    }
  }
  FF_CHECK(destination.empty());

  for (ReadCall& call : calls) {
    const std::string& host = call.request.hosts(0);
    if (!options.skipped_hosts.contains(host)) continue;
    if (options.losses != nullptr) options.losses->unreachable_hosts.insert(host);
    return absl::DataLossError(absl::StrCat("cannot read the job's files on ", host));
  }

  // Otherwise all readers of a sort would ask the same host at once.
  std::ranges::shuffle(calls, std::minstd_rand(GenerateRandom<uint32_t>()));
  std::atomic<bool> has_failed = false;
  RunInParallel(calls.size(), kMaxConcurrentReads, [&](size_t index) {
    if (has_failed) return;
    calls[index].status = RunRead(calls[index], options);
    if (!calls[index].status.ok()) has_failed = true;
  });
  absl::Status status;
  for (ReadCall& call : calls) {
    if (status.ok() || absl::IsDataLoss(call.status)) status = call.status;
    call.ReportLosses(options.losses);
  }
  return status;
}

absl::StatusOr<std::string> JobFileClient::ReadFile(const proto::JobFileName& name,
                                                    const JobFileReadOptions& options) const {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxJobFileReadBytes);
  for (std::string content;;) {
    ReadCall call(name.host());
    call.AddExtent(name.file_id(), content.size(), {buffer.get(), kMaxJobFileReadBytes});
    call.request.mutable_read()->set_allows_short_read(true);
    const absl::Status status = RunRead(call, options);
    call.ReportLosses(options.losses);
    FF_RETURN_IF_ERROR(status);
    content.append(buffer.get(), call.size_bytes);
    if (call.size_bytes < kMaxJobFileReadBytes) return content;
  }
}

void JobFileClient::RemoveFiles(std::span<const proto::JobFileName> names) const {
  std::map<std::string, proto::JobFileRequest> requests;
  for (const proto::JobFileName& name : names) {
    proto::JobFileRequest& request = requests[name.host()];
    if (request.hosts().empty()) request.add_hosts(name.host());
    request.mutable_removal()->add_file_ids(name.file_id());
    if (request.removal().file_ids_size() == kMaxJobFileCountPerRequest) {
      CallDaemon(std::move(requests.extract(name.host()).mapped())).IgnoreError();
    }
  }
  for (auto& [host, request] : requests) CallDaemon(std::move(request)).IgnoreError();
}

void JobFileClient::SetLifetime(const std::set<std::string>& hosts, Duration lifetime) const {
  proto::JobFileRequest request;
  request.mutable_hosts()->Add(hosts.begin(), hosts.end());
  request.set_lifetime_ms(ToWholeMilliseconds(lifetime));
  CallDaemon(std::move(request)).IgnoreError();
}

}  // namespace flockfork
