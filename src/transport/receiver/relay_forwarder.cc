#include "transport/receiver/relay_forwarder.h"

#include <algorithm>

namespace flockfork {
namespace {

// After this long a frame is forwarded without the fragments that have not been repaired.
constexpr Duration kRepairTimeout = 100ms;
// Beyond this many frames are dropped, and repaired like any other loss.
constexpr size_t kMaxJobCount = 256;
constexpr size_t kMaxUrgentRepairBytes = 16 << 10;
constexpr double kMinSpeedup = 1.04;
constexpr double kSpeedupPerFrame = 0.1;
constexpr double kMaxSpeedup = 2;
// A relay that overflowed its own uplink would lose frames, and appear to have a degraded path.
constexpr double kLastingQueueSpeedup = 0.9;
constexpr double kMinRate = 250e3;

Route GetRoute(const HopHeader& received_hop, size_t member_list_index) {
  if (received_hop.IsRepair()) return Route::kRepair;
  const bool is_early = received_hop.route == Route::kForwardUrgent ||
                        member_list_index == received_hop.first_receiver;
  return is_early && received_hop.rate > 0 ? Route::kEarly : Route::kDeliver;
}

}  // namespace

void RelayForwarder::AddDatagram(const InboundDatagram& datagram, const FragmentHeader& fragment,
                                 bool is_frame_complete, const MemberList& member_list) {
  const HopHeader& hop = datagram.header.hop;
  const Sequence frame_sequence = datagram.header.sequence - fragment.index;
  const size_t datagram_bytes =
      DivideRoundingUp(fragment.frame_bytes, fragment.count) + kFragmentOverheadBytes;
  auto entry = open_jobs_.find(frame_sequence);
  if (entry == open_jobs_.end()) {
    if (!hop.IsForwarded() || open_jobs_.size() >= kMaxJobCount) return;
    Job job{.hop = hop,
            .arrival_time = datagram.arrival_time,
            .deadline = context_.now + (hop.IsRepair() ? Duration{} : kRepairTimeout),
            .member_list = member_list,
            .buffer = ByteBuffer(fragment.count * datagram_bytes)};
    job.datagrams.reserve(fragment.count);
    entry = open_jobs_.emplace(frame_sequence, std::move(job)).first;
  }
  Job& job = entry->second;
  const SealedDatagram copy =
      job.buffer.GetSpareBytes().subspan(fragment.index * datagram_bytes, datagram.bytes.size());
  std::ranges::copy(datagram.bytes, copy.begin());
  job.datagrams.push_back(copy);
  job.size_bytes += copy.size();
  if (is_frame_complete) QueueJob(std::move(open_jobs_.extract(entry).mapped()));
}

void RelayForwarder::QueueJob(Job job) {
  std::ranges::sort(job.datagrams, {}, &SealedDatagram::data);
  if (urgent_jobs_.size() + bulk_jobs_.size() >= kMaxJobCount) return;
  if (backlog_bytes_ == 0) pacer_.ResumeAfterIdle(context_.now);
  if (job.hop.rate > 0) stream_rate_ = job.hop.rate;
  if (job.hop.first_receiver < job.member_list->size()) {
    pacer_.ChargeBytes(SendCopy(job, job.hop.first_receiver), GetForwardRate(job), context_.now);
  }
  backlog_bytes_ += job.size_bytes * job.member_list->size();
  const bool is_urgent = job.hop.route == Route::kForwardUrgent ||
                         (job.hop.IsRepair() && job.size_bytes <= kMaxUrgentRepairBytes);
  (is_urgent ? urgent_jobs_ : bulk_jobs_).push_back(std::move(job));
}

void RelayForwarder::RunDueActions(Wakeup& wakeup) {
  for (auto entry = open_jobs_.begin(); entry != open_jobs_.end();) {
    if (!wakeup.IsDue(entry->second.deadline)) {
      ++entry;
      continue;
    }
    QueueJob(std::move(entry->second));
    entry = open_jobs_.erase(entry);
  }
  while (!urgent_jobs_.empty() || !bulk_jobs_.empty()) {
    std::deque<Job>& jobs = urgent_jobs_.empty() ? bulk_jobs_ : urgent_jobs_;
    Job& job = jobs.front();
    if (job.next_index == job.member_list->size()) {
      jobs.pop_front();
      continue;
    }
    const bool is_paced = job.hop.rate > 0;
    if (is_paced && !wakeup.IsDue(pacer_.GetSendTime())) return;
    if (is_paced) uplink_.SampleQueue(job.hop.rate);
    const size_t index = job.next_index++;
    backlog_bytes_ -= job.size_bytes;
    const size_t sent_bytes = index == job.hop.first_receiver ? 0 : SendCopy(job, index);
    if (is_paced) uplink_.ChargePacer(pacer_, sent_bytes, GetForwardRate(job));
  }
}

size_t RelayForwarder::SendCopy(const Job& job, size_t member_list_index) {
  const Endpoint member = (*job.member_list)[member_list_index];
  if (member == context_.GetEndpoint()) return 0;
  // Adding the time spent here leaves the member with the delay in the network's queues alone.
  const auto residence_us = static_cast<uint32_t>(ToMicroseconds(context_.now - job.arrival_time));
  context_.SendDatagrams(member, job.datagrams,
                         {.route = GetRoute(job.hop, member_list_index),
                          .send_time_us = job.hop.send_time_us + residence_us});
  context_.counters.forwarded_bytes += job.size_bytes;
  return job.size_bytes;
}

// A relay's share of the stream takes its uplink all the time at the stream's rate. One that has
// fallen behind, or has been given a larger share, speeds up.
double RelayForwarder::GetForwardRate(const Job& job) const {
  const double frame_count =
      static_cast<double>(backlog_bytes_) /
      static_cast<double>(kMaxBatchBytes * std::max<size_t>(1, job.member_list->size()));
  const double speedup =
      std::clamp(kMinSpeedup + kSpeedupPerFrame * (frame_count - 1), kMinSpeedup, kMaxSpeedup);
  return std::max(stream_rate_, kMinRate) *
         (uplink_.HasLongQueue() && !uplink_.IsFull() ? kLastingQueueSpeedup : speedup);
}

}  // namespace flockfork
