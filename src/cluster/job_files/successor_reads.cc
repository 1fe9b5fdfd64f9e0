#include "cluster/job_files/successor_reads.h"

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/parallel.h"
#include "job_files/job_file_limits.h"

namespace flockfork {
namespace {

using Read = proto::JobFileRequest::Read;

// A copy can be incomplete, which a short read would not show.
bool CanReadFromCopies(const Read& read) {
  return !read.allows_short_read() && read.offsets_size() == read.file_ids_size() &&
         read.sizes_size() == read.file_ids_size() &&
         std::ranges::all_of(read.file_ids(), [](uint64_t file_id) {
           return file_id > kMaxReservedJobFileId && (file_id & kPublishedJobFileBit) == 0;
         });
}

// The extents of one successor.
struct PartialRead {
  proto::JobFileRequest request;
  size_t expected_bytes = 0;
  proto::JobFileReply reply;
  size_t consumed_bytes = 0;  // Of reply.data().
};

std::optional<std::string> ReadCopies(SuccessorMap successors, const std::string& host_name,
                                      const proto::JobFileRequest& request, TimePoint deadline,
                                      const JobFileHostCall& call_host) {
  // Without this entry, a cycle of successors ends at `host_name`.
  const std::vector<std::string> names = std::move(successors.extract(host_name).mapped());
  const Read& read = request.read();
  std::vector<PartialRead> parts(names.size());
  std::vector<PartialRead*> parts_by_extent(read.file_ids_size());
  for (int index = 0; index < read.file_ids_size(); ++index) {
    const std::string& name = GetFileSuccessor(host_name, read.file_ids(index), names);
    PartialRead& part = parts[&name - names.data()];
    Read& partial_read = *part.request.mutable_read();
    partial_read.add_file_ids(read.file_ids(index));
    partial_read.add_offsets(read.offsets(index));
    partial_read.add_sizes(read.sizes(index));
    part.expected_bytes += read.sizes(index);
    parts_by_extent[index] = &part;
  }
  std::atomic<bool> has_failed = false;
  RunInParallel(parts.size(), std::min(parts.size(), parts_by_extent.size()), [&](size_t index) {
    PartialRead& part = parts[index];
    if (!part.request.has_read()) return;
    part.request.set_token(request.token());
    part.request.set_owner_uid(request.owner_uid());
    const absl::Status status = ReadFromSuccessorsOrHost(successors, names[index], part.request,
                                                         deadline, call_host, part.reply);
    if (!status.ok() || part.reply.data().size() != part.expected_bytes) has_failed = true;
  });
  if (has_failed) return std::nullopt;
  std::string data;
  for (int index = 0; index < read.file_ids_size(); ++index) {
    PartialRead& part = *parts_by_extent[index];
    data.append(part.reply.data(), part.consumed_bytes, read.sizes(index));
    part.consumed_bytes += read.sizes(index);
  }
  return data;
}

}  // namespace

absl::Status ReadFromSuccessorsOrHost(const SuccessorMap& successors, const std::string& host_name,
                                      const proto::JobFileRequest& request, TimePoint deadline,
                                      const JobFileHostCall& call_host,
                                      proto::JobFileReply& reply) {
  if (successors.contains(host_name) && CanReadFromCopies(request.read())) {
    const TimePoint copy_deadline = deadline - (deadline - Clock::now()) / 2;
    if (auto data = ReadCopies(successors, host_name, request, copy_deadline, call_host)) {
      reply.set_data(*std::move(data));
      return absl::OkStatus();
    }
  }
  return call_host(host_name, request, deadline, reply);
}

}  // namespace flockfork
