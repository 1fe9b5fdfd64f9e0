#include "member.h"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "content.h"

namespace flockfork::promises {
namespace {

constexpr uint32_t kMinMessageSize = 16;  // Enough random bytes to make the digest unique.
// Reads of unaligned sizes cover some stored chunks in part and others whole.
constexpr size_t kMinResultReadSize = 100'000;
constexpr size_t kMaxResultReadSize = 2'500'000;
constexpr int kReceiveTimeoutMs = 2000;
constexpr int kRestartedReceiveTimeoutMs = 100;  // An earlier attempt may have consumed them all.
constexpr std::array kStateNames = {"running", "succeeded", "failed"};
constexpr size_t kMaxCloneIdCount = 1024;

std::vector<uint32_t> GetCloneIds(const ff_cluster* cluster, int& result) {
  std::vector<uint32_t> clone_ids(kMaxCloneIdCount);
  result = ff_get_clone_ids(cluster, clone_ids.data(), clone_ids.size());
  clone_ids.resize(std::max(result, 0));
  return clone_ids;
}

}  // namespace

Member::Member(ff_cluster* cluster, uint32_t member_id, const ForkPlan& plan,
               const Recorder& fork_recorder, Json start_fields)
    : cluster_(cluster),
      id_(member_id),
      clone_count_(ff_get_clone_ids(cluster, nullptr, 0)),
      plan_(plan),
      recorder_(fork_recorder.ExtendContext({{"member", member_id},
                                             {"attempt", ff_get_attempt(cluster)},
                                             {"process", GetRandomValue()}})) {
  int list_result = 0;
  const std::vector<uint32_t> clone_ids = GetCloneIds(cluster, list_result);
  start_fields.update({{"fork_id", ff_get_fork_id(cluster)},
                       {"clone_ids", clone_ids},
                       {"result", list_result},
                       {"reported_id", ff_get_member_id(cluster)},
                       {"machine", GetMachineId()},
                       {"uid", geteuid()}});
  recorder_.RecordEvent("member_start", start_fields);
}

uint32_t Member::ObserveCloneList() const {
  if (!plan_.is_elastic) return clone_count_;
  const double call_time = GetTime();
  int result = 0;
  const std::vector<uint32_t> clone_ids = GetCloneIds(cluster_, result);
  recorder_.RecordReturn("clone_list", call_time, result, {{"clone_ids", clone_ids}});
  return clone_ids.size();
}

uint32_t Member::DrawCloneId() const {
  const uint32_t clone_count = ObserveCloneList();
  return clone_count == 0 ? 0 : 1 + GetRandomValue() % clone_count;
}

void Member::ObserveMember(uint32_t member_id) const {
  ff_member member{};
  const double call_time = GetTime();
  const int result = ff_get_member(cluster_, member_id, &member);
  recorder_.RecordReturn("get_member", call_time, result,
                         {{"subject", member_id},
                          {"state", kStateNames.at(member.state)},
                          {"subject_attempt", member.attempt},
                          {"host", member.host_name},
                          {"failure_reason", member.failure_reason}});
}

void Member::ReadResult(uint32_t clone_id) const {
  const size_t capacity = std::max(kMinResultReadSize, GetRandomValue() % kMaxResultReadSize);
  const double call_time = GetTime();
  std::vector<uint8_t> bytes;
  ssize_t count = 0;
  do {
    const size_t offset = bytes.size();
    bytes.resize(offset + capacity);
    count = ff_read_result(cluster_, clone_id, offset, &bytes[offset], capacity);
    bytes.resize(offset + std::max<ssize_t>(count, 0));
  } while (std::cmp_equal(count, capacity));
  recorder_.RecordReturn("read_result", call_time, std::min<ssize_t>(count, 0),
                         {{"subject", clone_id}, {"digest", ComputeDigest(bytes)}});
}

void Member::ExchangeMessages() const {
  std::vector<uint32_t> destination_ids;
  if (id_ == 0) {
    for (uint32_t id = 1; id <= clone_count_; ++id) destination_ids.push_back(id);
  } else {
    destination_ids.push_back(0);
    if (clone_count_ > 1) destination_ids.push_back(id_ % clone_count_ + 1);
  }
  for (uint32_t sequence_number = 0; sequence_number < plan_.message_count; ++sequence_number) {
    for (const uint32_t id : destination_ids) SendMessage(id, sequence_number);
  }
  for (uint32_t number = 1; number <= plan_.barrier_count; ++number) {
    if (!WaitAtBarrier(number)) break;
  }
  // A member has as many sources as destinations.
  std::vector<uint8_t> buffer(kMinMessageSize + plan_.max_message_size);
  for (size_t count = 0; count < destination_ids.size() * plan_.message_count; ++count) {
    if (!ReceiveMessage(buffer)) break;
  }
}

void Member::SendMessage(uint32_t destination_id, uint32_t sequence_number) const {
  const uint32_t size = sequence_number == 0 ? plan_.max_message_size : 0;
  const std::vector<uint8_t> bytes =
      GenerateBytes(GetRandomValue(), std::max(size, kMinMessageSize));
  const Json fields = {{"destination", destination_id},
                       {"sequence_number", sequence_number},
                       {"digest", ComputeDigest(bytes)}};
  recorder_.RecordEvent("send_call", fields);
  const double call_time = GetTime();
  const int result = ff_send_message(cluster_, destination_id, bytes.data(), bytes.size());
  recorder_.RecordReturn("send", call_time, result, fields);
}

bool Member::ReceiveMessage(std::vector<uint8_t>& buffer) const {
  const int timeout_ms =
      ff_get_attempt(cluster_) == 1 ? kReceiveTimeoutMs : kRestartedReceiveTimeoutMs;
  const double call_time = GetTime();
  uint32_t source_id = 0;
  // The first buffer is too short for every message, which must therefore stay queued.
  ssize_t result = ff_receive_message(cluster_, &source_id, buffer.data(), 1, timeout_ms);
  if (result >= 0) recorder_.RecordContract("ff_receive_message, capacity 1", -EMSGSIZE, result);
  if (result == -EMSGSIZE) {
    result = ff_receive_message(cluster_, &source_id, buffer.data(), buffer.size(), timeout_ms);
  }
  const std::span<const uint8_t> bytes(buffer.data(), std::max<ssize_t>(result, 0));
  recorder_.RecordReturn("receive", call_time, result,
                         {{"source", source_id}, {"digest", ComputeDigest(bytes)}});
  return result >= 0;
}

bool Member::WaitAtBarrier(uint32_t barrier_number) const {
  const Json fields = {{"number", barrier_number}};
  recorder_.RecordEvent("barrier_call", fields);
  const double call_time = GetTime();
  int result = ff_wait_barrier(cluster_, static_cast<int>(GetRandomValue() % 20));
  if (result == -ETIMEDOUT) result = ff_wait_barrier(cluster_, -1);
  recorder_.RecordReturn("barrier", call_time, result, fields);
  return result == 0;
}

}  // namespace flockfork::promises
