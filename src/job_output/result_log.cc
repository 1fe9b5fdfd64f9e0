#include "job_output/result_log.h"

#include <fcntl.h>

#include "base/parallel.h"
#include "base/spool_file.h"
#include "genomics/alignments/sort_format.h"
#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

constexpr size_t kMaxOutputBytes = 4 << 20;
constexpr size_t kMaxConcurrentHostCount = 64;
// Each entry starts with it, so that a reader finds the entries after a truncated one.
constexpr std::string_view kEntryMarker =
    "\xff"
    "FFRLOG1";

// Follows the marker, and precedes a proto::LoggedResult.
struct EntryHeader {
  uint64_t size_bytes = 0;
  uint64_t digest = 0;
};

}  // namespace

void AppendToResultLog(const JobFileClient& client, const std::string& result_key,
                       const std::string& output) {
  if (output.size() > kMaxOutputBytes) return;
  const absl::StatusOr<JobFile> file = client.OpenFile(kResultLogFileId);
  if (!file.ok() || fcntl(file->fd.Get(), F_SETFL, O_APPEND) != 0) return;
  proto::LoggedResult result;
  result.set_result_key(result_key);
  result.set_output(output);
  result.set_unix_us(GetUnixMicroseconds());
  const std::string message = result.SerializeAsString();
  std::string entry(kEntryMarker);
  entry.append(ViewBytes(EntryHeader{message.size(), ComputeDigest(message)})).append(message);
  SetMinFreeDiskBytes(file->min_free_disk_bytes);
  WriteToSpoolFile(file->fd.Get(), entry).IgnoreError();
}

std::map<std::string, RecoveredResult> ReadResultLogs(const JobFileClient& client,
                                                      std::span<const std::string> hosts,
                                                      Duration timeout) {
  std::vector<std::string> logs(hosts.size());
  RunInParallel(hosts.size(), kMaxConcurrentHostCount, [&](size_t index) {
    proto::JobFileName name;
    name.set_host(hosts[index]);
    name.set_file_id(kResultLogFileId);
    logs[index] = client.ReadFile(name, {.timeout = timeout}).value_or("");
  });
  std::map<std::string, RecoveredResult> results;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::string log = std::move(logs[index]);
    for (size_t offset = log.find(kEntryMarker); offset != std::string::npos;
         offset = log.find(kEntryMarker, offset)) {
      offset += kEntryMarker.size();
      std::string_view bytes = std::string_view(log).substr(offset);
      const auto header = TakeValue<EntryHeader>(bytes);
      const std::string_view message = TakePrefix(bytes, header.size_bytes);
      proto::LoggedResult entry;
      if (message.empty() || ComputeDigest(message) != header.digest ||
          !entry.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
        continue;
      }
      offset = log.size() - bytes.size();
      // A task has run again if the files of its earlier result were lost.
      RecoveredResult& result = results[entry.result_key()];
      if (entry.unix_us() >= result.unix_us)
        result = {hosts[index], entry.output(), entry.unix_us()};
    }
  }
  return results;
}

}  // namespace flockfork
