#include "genomics/reads/task_payload.h"

#include "proto/map_task.pb.h"

namespace flockfork {

void TaskPayload::PrependPart(const SharedBytes& part) {
  parts.insert(parts.begin(), part.bytes);
  owners.insert(owners.begin(), part.owner);
}

void TaskPayload::AppendPart(const SharedBytes& part) {
  parts.push_back(part.bytes);
  owners.push_back(part.owner);
}

std::string TaskPayload::JoinParts() const {
  std::string bytes;
  bytes.reserve(CountBytes());
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

TaskPayload EncodeTextPayload(std::span<const std::string> texts) {
  proto::TaskInput task;
  for (const std::string& text : texts) task.add_reads()->set_literal_text(text);
  TaskPayload payload;
  payload.AppendPart(ShareString(task.SerializeAsString()));
  return payload;
}

absl::Status ParseTaskPayload(std::string_view payload, proto::TaskInput& task) {
  const bool is_valid = task.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  return is_valid ? absl::OkStatus() : absl::DataLossError("the task payload is truncated");
}

}  // namespace flockfork
