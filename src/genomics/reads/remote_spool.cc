#include "genomics/reads/remote_spool.h"

#include <sys/statvfs.h>

#include <thread>

#include "base/file_io.h"
#include "base/time.h"
#include "genomics/reads/lane_spool.h"

namespace flockfork {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kHeartbeatTimeout = 10s;
// For one range. It exceeds the stalls of storage that a job outlasts.
constexpr Duration kProgressTimeout = 45s;

// Starts the log, and is rewritten every kPollInterval. The entries follow.
struct LogHeader {
  uint64_t heartbeat_count = 0;
  uint64_t entry_bytes = 0;
  uint64_t has_ended = 0;
};

// Precedes a serialized ScanResult.
struct EntryHeader {
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
};

template <typename Header>
std::span<char> GetBytes(Header& header) {
  return {reinterpret_cast<char*>(&header), sizeof header};
}

uint64_t ReadFreeBytes(int fd) {
  struct statvfs status {};
  return fstatvfs(fd, &status) == 0 ? status.f_bavail * status.f_frsize : 0;
}

absl::Status WriteEntries(LaneFile& lane, proto::ScanRequest request,
                          const JobFileClient& job_files, int log_fd,
                          std::atomic<uint64_t>& entry_bytes) {
  LaneSpool spool(lane, job_files, {});
  // The job's outputs need the disk too. The controller removes the files of finished tasks.
  const uint64_t reserved_bytes = ReadFreeBytes(log_fd) / 2;
  while (true) {
    while (ReadFreeBytes(log_fd) < reserved_bytes) std::this_thread::sleep_for(kPollInterval);
    FF_ASSIGN_OR_RETURN(const proto::ScanResult result, spool.ScanRange(request));
    // It can be an error of this host. The controller's own decoder finds any other again.
    if (result.has_error()) return absl::UnknownError(result.error().message());
    std::string entry = result.SerializeAsString();
    EntryHeader header{entry.size(), ComputeChunkChecksum(entry)};
    entry.insert(0, GetBytes(header).data(), sizeof header);
    FF_RETURN_IF_ERROR(
        WriteFullyAt(log_fd, sizeof(LogHeader) + entry_bytes, std::as_bytes(std::span(entry))));
    entry_bytes += entry.size();
    if (result.ends_lane()) return absl::OkStatus();
    AdvanceRequest(request, result);
  }
}

void RunSpool(std::unique_ptr<LaneFile> lane, const proto::ScanRequest& request,
              const JobFileClient& job_files, UniqueFd log) {
  std::atomic<uint64_t> entry_bytes = 0;
  std::future<absl::Status> outcome = std::async(std::launch::async, [&] {
    return WriteEntries(*lane, request, job_files, log.Get(), entry_bytes);
  });
  for (LogHeader header; header.has_ended == 0;) {
    header.has_ended = outcome.wait_for(kPollInterval) == std::future_status::ready ? 1 : 0;
    header.entry_bytes = entry_bytes;
    ++header.heartbeat_count;
    WriteFullyAt(log.Get(), 0, std::as_bytes(GetBytes(header))).IgnoreError();
  }
  if (const absl::Status status = outcome.get(); !status.ok()) {
    absl::FPrintF(stderr, "flockfork: this host stops decoding: %s\n", status.message());
  }
}

}  // namespace

absl::StatusOr<proto::JobFileName> StartRemoteSpool(std::unique_ptr<LaneFile> lane,
                                                    const proto::ScanRequest& request,
                                                    const JobFileClient& job_files) {
  FF_ASSIGN_OR_RETURN(JobFile log, job_files.CreateFile());
  LogHeader header;
  FF_RETURN_IF_ERROR(WriteFully(log.fd.Get(), std::as_bytes(GetBytes(header))));
  std::thread(RunSpool, std::move(lane), request, job_files, std::move(log.fd)).detach();
  return log.name;
}

absl::Status RemoteSpool::ReadLog(uint64_t offset, std::span<char> bytes) const {
  proto::JobFileExtent extent;
  *extent.mutable_file() = log_;
  extent.set_offset(offset);
  extent.set_size_bytes(bytes.size());
  return job_files_.ReadExtents({&extent, 1}, bytes);
}

absl::Status RemoteSpool::WaitForEntry(const std::stop_token& stop_token) {
  LogHeader header;
  const TimePoint progress_deadline = Clock::now() + kProgressTimeout;
  for (TimePoint deadline = Clock::now() + kHeartbeatTimeout; read_bytes_ >= available_bytes_;) {
    if (header.has_ended != 0 || stop_token.stop_requested() ||
        Clock::now() > std::min(deadline, progress_deadline)) {
      return absl::UnavailableError("the spool has stopped");
    }
    std::this_thread::sleep_for(kPollInterval);
    const uint64_t heartbeat_count = header.heartbeat_count;
    FF_RETURN_IF_ERROR(ReadLog(0, GetBytes(header)));
    if (header.heartbeat_count != heartbeat_count) deadline = Clock::now() + kHeartbeatTimeout;
    available_bytes_ = header.entry_bytes;
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ScanResult> RemoteSpool::ReadResult(const std::stop_token& stop_token) {
  FF_RETURN_IF_ERROR(WaitForEntry(stop_token));
  EntryHeader header;
  FF_RETURN_IF_ERROR(ReadLog(sizeof(LogHeader) + read_bytes_, GetBytes(header)));
  std::string entry(std::min(header.size_bytes, available_bytes_ - read_bytes_), '\0');
  FF_RETURN_IF_ERROR(ReadLog(sizeof(LogHeader) + read_bytes_ + sizeof header, entry));
  read_bytes_ += sizeof header + entry.size();
  proto::ScanResult result;
  if (entry.empty() || ComputeChunkChecksum(entry) != header.checksum ||
      !result.ParseFromString(entry)) {
    return absl::DataLossError("the log of the spool is corrupt");
  }
  return result;
}

}  // namespace flockfork
