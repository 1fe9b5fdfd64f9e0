#include "job_service/history/job_history.h"

#include <absl/strings/escaping.h>
#include <zstd.h>

#include <algorithm>

#include "base/parallel.h"
#include "cluster/placement/placement.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

constexpr char kSegmentNamePrefix[] = "history-";
constexpr char kSummariesSuffix[] = ".summaries";
constexpr char kLogsSuffix[] = ".logs";
constexpr size_t kConcurrentReadCount = 8;
constexpr size_t kSegmentsPerBatch = 32;
constexpr int kRecordsPerPage = 500;

std::string EncodeList(const proto::JobRecordList& list) {
  const std::string bytes = list.SerializeAsString();
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  frame.resize(
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT));
  return frame;
}

absl::StatusOr<proto::JobRecordList> DecodeList(const std::string& frame) {
  std::string bytes(ZSTD_getFrameContentSize(frame.data(), frame.size()), '\0');
  proto::JobRecordList list;
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == bytes.size() &&
      list.ParseFromString(bytes)) {
    return list;
  }
  return absl::DataLossError("cannot decode a segment");
}

// Returns Aborted if the listing of `file` has changed since its read, or has been deleted.
absl::StatusOr<proto::JobRecordList> ReadList(const ReplicatedFiles& files,
                                              const proto::ReplicatedFile& file) {
  const absl::StatusOr<std::string> frame = files.ReadFile(file);
  absl::StatusOr<proto::JobRecordList> list = frame.ok() ? DecodeList(*frame) : frame.status();
  if (list.ok()) return list;
  const absl::StatusOr<proto::ReplicatedFile> current = files.FindFile(file.name());
  if (current.ok() ? files.DescribeFile(*current).host_names != files.DescribeFile(file).host_names
                   : absl::IsNotFound(current.status())) {
    return absl::AbortedError(file.name() + " has been moved or deleted");
  }
  return absl::Status(
      list.status().code(),
      absl::StrFormat("a part of the job history is unreadable: %s. Bring back one of its hosts "
                      "with its disk, or have root give it up with `flockfork remove %s`",
                      list.status().message(), GetFileOwnerName(file.name())));
}

bool IsJobRemoved(const proto::HistorySegment& segment, const std::string& job_id) {
  return std::ranges::count(segment.removed_job_ids(), job_id) > 0;
}

etcd::Operation MakeTombstonePut(const std::string& segment_name) {
  return MakeRecordPut(kTombstonePrefix + segment_name, proto::ForkTombstone());
}

uint32_t HashJobKey(const proto::JobSummary& summary) {
  return static_cast<uint32_t>(HashStably(GetJobKeyIndexKey(summary)));
}

bool HoldsJobKey(const proto::JobSummary& summary) {
  return !summary.job_key().empty() && summary.state() == proto::JobSummary::SUCCEEDED;
}

bool MayContainJob(const proto::HistorySegment& segment, const std::string& job_id) {
  return segment.min_job_id() <= job_id && job_id <= segment.max_job_id() &&
         !IsJobRemoved(segment, job_id);
}

proto::HistorySegment DescribeSegment(const proto::JobRecordList& list) {
  proto::HistorySegment segment;
  segment.set_min_job_id(list.records(0).summary().job_id());
  for (const proto::JobRecord& record : list.records()) {
    const proto::JobSummary& summary = record.summary();
    if (summary.job_id() < segment.min_job_id()) segment.set_min_job_id(summary.job_id());
    if (summary.job_id() > segment.max_job_id()) segment.set_max_job_id(summary.job_id());
    segment.set_max_finished_unix_us(
        std::max(segment.max_finished_unix_us(), summary.finished_unix_us()));
    (*segment.mutable_state_masks())[GetJobOwner(summary.job_id())] |=
        GetJobStateBit(summary.state());
    if (HoldsJobKey(summary)) segment.add_key_hashes(HashJobKey(summary));
  }
  return segment;
}

// Repeats `operation` while it returns Aborted, which means that the history has changed.
absl::Status RetryAfterConflicts(absl::FunctionRef<absl::Status()> operation) {
  for (const TimePoint deadline = GetEtcdDeadline(); Clock::now() < deadline;) {
    if (absl::Status status = operation(); !absl::IsAborted(status)) return status;
  }
  return absl::UnavailableError("the history of jobs keeps changing; repeat the command");
}

}  // namespace

bool IsSegmentName(const std::string& name) { return name.starts_with(kSegmentNamePrefix); }

bool JobFilter::Matches(const proto::JobSummary& summary) const {
  return (state_mask & GetJobStateBit(summary.state())) != 0 &&
         (!owner_uid.has_value() || owner_uid == GetJobOwner(summary.job_id())) &&
         (container_id.empty() || container_id == summary.container_id());
}

absl::StatusOr<JobHistory::SegmentList> JobHistory::ListSegments() const {
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue version,
                      JobStore(context_.etcd).ReadKey(kHistoryVersionKey, GetEtcdDeadline()));
  FF_ASSIGN_OR_RETURN(auto segments, ReadAllRecords<proto::HistorySegment>(
                                         context_.etcd, kHistorySegmentPrefix, GetEtcdDeadline()));
  std::ranges::reverse(segments);
  return SegmentList{std::move(segments), version.mod_revision()};
}

absl::StatusOr<proto::JobRecordList> JobHistory::ReadSegment(const proto::HistorySegment& segment,
                                                             bool reads_logs) const {
  const auto read_list = [&](const char* suffix) -> absl::StatusOr<proto::JobRecordList> {
    const absl::StatusOr<proto::ReplicatedFile> file = files_.FindFile(segment.name() + suffix);
    if (absl::IsNotFound(file.status())) return absl::AbortedError(file.status().message());
    FF_RETURN_IF_ERROR(file.status());
    return ReadList(files_, *file);
  };
  FF_ASSIGN_OR_RETURN(proto::JobRecordList list, read_list(kSummariesSuffix));
  const absl::StatusOr<proto::JobRecordList> logs =
      reads_logs ? read_list(kLogsSuffix) : proto::JobRecordList();
  if (!absl::IsDataLoss(logs.status())) FF_RETURN_IF_ERROR(logs.status());
  proto::JobRecordList remaining;
  for (int index = 0; index < list.records_size(); ++index) {
    proto::JobRecord& record = *list.mutable_records(index);
    if (reads_logs) {
      record.set_log_tail(logs.ok() && index < logs->records_size()
                              ? logs->records(index).log_tail()
                              : "flockfork: both replicas of this job's log are lost\n");
    }
    if (!IsJobRemoved(segment, record.summary().job_id())) remaining.add_records()->Swap(&record);
  }
  return remaining;
}

absl::StatusOr<std::optional<proto::JobRecord>> JobHistory::FindArchivedJob(
    const proto::JobSummary& pattern, bool reads_logs) const {
  const auto is_match = [&](const proto::JobRecord& record) {
    return record.summary().job_id() == pattern.job_id() ||
           (HoldsJobKey(record.summary()) &&
            GetJobKeyIndexKey(record.summary()) == GetJobKeyIndexKey(pattern));
  };
  const uint32_t key_hash = HashJobKey(pattern);
  std::optional<proto::JobRecord> result;
  FF_RETURN_IF_ERROR(RetryAfterConflicts([&]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(const SegmentList history, ListSegments());
    for (const proto::HistorySegment& segment : history.segments) {
      if (!MayContainJob(segment, pattern.job_id()) &&
          std::ranges::count(segment.key_hashes(), key_hash) == 0) {
        continue;
      }
      FF_ASSIGN_OR_RETURN(const proto::JobRecordList list, ReadSegment(segment, reads_logs));
      const auto record = std::ranges::find_if(list.records(), is_match);
      if (record == list.records().end()) continue;
      result = *record;
      break;
    }
    return absl::OkStatus();
  }));
  return result;
}

absl::StatusOr<proto::JobRecord> JobHistory::FindJob(const std::string& job_id) const {
  FF_ASSIGN_OR_RETURN(StoredJob job, JobStore(context_.etcd).ReadJob(job_id, GetEtcdDeadline()));
  if (job.revision != 0) return std::move(job.record);
  proto::JobSummary pattern;
  pattern.set_job_id(job_id);
  FF_ASSIGN_OR_RETURN(std::optional<proto::JobRecord> record,
                      FindArchivedJob(pattern, /*reads_logs=*/true));
  if (!record.has_value()) return MakeJobNotFoundError(job_id);
  return *std::move(record);
}

absl::StatusOr<std::optional<proto::JobSummary>> JobHistory::FindEarlierSubmission(
    const proto::JobSummary& summary) const {
  JobStore store(context_.etcd);
  FF_ASSIGN_OR_RETURN(StoredJob job, store.ReadJob(summary.job_id(), GetEtcdDeadline()));
  if (job.revision == 0 && !summary.job_key().empty()) {
    FF_ASSIGN_OR_RETURN(const etcd::KeyValue entry,
                        store.ReadKey(GetJobKeyIndexKey(summary), GetEtcdDeadline()));
    FF_ASSIGN_OR_RETURN(job, store.ReadJob(entry.value(), GetEtcdDeadline()));
  }
  if (job.revision != 0) return job.record.summary();
  FF_ASSIGN_OR_RETURN(const std::optional<proto::JobRecord> record,
                      FindArchivedJob(summary, /*reads_logs=*/false));
  return record.has_value() ? std::optional(record->summary()) : std::nullopt;
}

// A record only moves in the order of these reads, so none is missed.
absl::Status JobHistory::ListJobs(const JobFilter& filter, const SummaryConsumer& consume) const {
  const bool includes_final_jobs =
      filter.state_mask >= GetJobStateBit(proto::JobSummary::SUCCEEDED);
  for (const char* prefix : {kJobRecordPrefix, kFinishedJobPrefix}) {
    etcd::RangeRequest request = MakePrefixRead(prefix);
    request.set_limit(kRecordsPerPage);
    for (bool has_more = true; has_more;) {
      FF_ASSIGN_OR_RETURN(const auto page, context_.etcd.ReadRange(request, GetEtcdDeadline()));
      proto::JobReply reply;
      for (const etcd::KeyValue& entry : page.entries()) {
        auto record = DecodeRecord<proto::JobRecord>(entry);
        if (record.ok() && filter.Matches(record->summary())) {
          reply.add_summaries()->Swap(record->mutable_summary());
        }
        request.set_key(entry.key() + '\0');
      }
      FF_RETURN_IF_ERROR(consume(reply));
      has_more = page.has_more();
    }
    if (!includes_final_jobs) return absl::OkStatus();
  }
  return RetryAfterConflicts([&] { return ListArchivedJobs(filter, consume); });
}

absl::Status JobHistory::ListArchivedJobs(const JobFilter& filter,
                                          const SummaryConsumer& consume) const {
  FF_ASSIGN_OR_RETURN(SegmentList history, ListSegments());
  std::erase_if(history.segments, [&](const proto::HistorySegment& segment) {
    return std::none_of(segment.state_masks().begin(), segment.state_masks().end(),
                        [&](const auto& mask) {
                          return filter.owner_uid.value_or(mask.first) == mask.first &&
                                 (mask.second & filter.state_mask) != 0;
                        });
  });
  if (history.segments.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const auto files, files_.ListFiles(kSegmentNamePrefix));
  const auto read_summaries = [&](const proto::HistorySegment& segment,
                                  proto::JobReply& reply) -> absl::Status {
    const auto file = files.find(segment.name() + kSummariesSuffix);
    if (file == files.end()) return absl::AbortedError(segment.name() + " has been deleted");
    FF_ASSIGN_OR_RETURN(proto::JobRecordList list, ReadList(files_, file->second));
    for (proto::JobRecord& record : *list.mutable_records()) {
      const proto::JobSummary& summary = record.summary();
      if (!filter.Matches(summary) || IsJobRemoved(segment, summary.job_id())) continue;
      // Its `map` can have returned and written a later record, which the filter has dropped.
      if (summary.state() == proto::JobSummary::UNKNOWN && !summary.is_detached() &&
          filter.state_mask != kAllJobStates) {
        const absl::StatusOr<proto::JobRecord> current = FindJob(summary.job_id());
        if (current.ok() && !filter.Matches(current->summary())) continue;
      }
      reply.add_summaries()->Swap(record.mutable_summary());
    }
    return absl::OkStatus();
  };
  for (std::span segments(history.segments); !segments.empty();) {
    const size_t batch_size = std::min(segments.size(), kSegmentsPerBatch);
    std::vector<std::pair<absl::Status, proto::JobReply>> results(batch_size);
    RunInParallel(batch_size, kConcurrentReadCount, [&](size_t index) {
      results[index].first = read_summaries(segments[index], results[index].second);
    });
    for (auto& [status, reply] : results) FF_RETURN_IF_ERROR(status.ok() ? consume(reply) : status);
    segments = segments.subspan(batch_size);
  }
  return absl::OkStatus();
}

absl::Status JobHistory::ChangeHistory(etcd::TxnRequest request, int64_t version) const {
  *request.add_comparisons() = RequireRevision(kHistoryVersionKey, version);
  *request.add_on_success() = MakePut(kHistoryVersionKey, "");
  FF_ASSIGN_OR_RETURN(const auto result, context_.etcd.RunTransaction(request, GetEtcdDeadline()));
  return result.response.succeeded() ? absl::OkStatus()
                                     : absl::AbortedError("the history of jobs has changed");
}

absl::Status JobHistory::AddSegment(proto::JobRecordList records, int64_t version) const {
  if (records.records().empty()) return absl::OkStatus();
  proto::HistorySegment segment = DescribeSegment(records);
  proto::JobRecordList logs;
  for (proto::JobRecord& record : *records.mutable_records()) {
    logs.add_records()->mutable_log_tail()->swap(*record.mutable_log_tail());
  }
  const std::string log_frame = EncodeList(logs);
  const std::string summary_frame = EncodeList(records);
  // A repeated attempt has the same name, and so leaves no further files and tombstones.
  const std::string digest = ComputeSha256(absl::StrCat(version, summary_frame, log_frame));
  const std::string name =
      absl::StrFormat("%s%013x-%s", kSegmentNamePrefix, segment.max_finished_unix_us(),
                      absl::BytesToHexString(digest.substr(0, sizeof(uint64_t))));
  segment.set_name(name);
  // Hosts delete the files of an attempt that is interrupted, instead of quarantining them.
  FF_RETURN_IF_ERROR(RunOperationIf(context_.etcd, RequireRevision(kHistoryVersionKey, version),
                                    MakeTombstonePut(name), GetEtcdDeadline())
                         .status());
  etcd::TxnRequest request;
  FF_RETURN_IF_ERROR(files_.WriteFile(name + kLogsSuffix, log_frame, request));
  FF_RETURN_IF_ERROR(files_.WriteFile(name + kSummariesSuffix, summary_frame, request));
  *request.add_on_success() = MakeRecordPut(kHistorySegmentPrefix + name, segment);
  *request.add_on_success() = MakeDelete(kTombstonePrefix + name);
  return ChangeHistory(std::move(request), version);
}

absl::Status JobHistory::DeleteSegment(const std::string& name, bool deletes_files) const {
  FF_ASSIGN_OR_RETURN(const etcd::KeyValue version,
                      JobStore(context_.etcd).ReadKey(kHistoryVersionKey, GetEtcdDeadline()));
  etcd::TxnRequest request;
  *request.add_on_success() = MakeDelete(kHistorySegmentPrefix + name);
  *request.add_on_success() = MakePrefixDelete(kReplicatedFilePrefix + name + ".");
  if (!deletes_files) return ChangeHistory(std::move(request), version.mod_revision());
  *request.add_on_success() = MakeTombstonePut(name);
  FF_ASSIGN_OR_RETURN(const auto files, files_.ListFiles(name + "."));
  FF_RETURN_IF_ERROR(ChangeHistory(std::move(request), version.mod_revision()));
  for (const auto& [file_name, file] : files) files_.DeleteReplicas(file);
  return absl::OkStatus();
}

absl::Status JobHistory::RemoveLostSegment(const std::string& name) const {
  return RetryAfterConflicts([&]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(
        const etcd::KeyValue entry,
        JobStore(context_.etcd).ReadKey(kHistorySegmentPrefix + name, GetEtcdDeadline()));
    if (entry.mod_revision() == 0) {
      return absl::NotFoundError("the job history has no segment " + absl::CEscape(name));
    }
    const auto segment = DecodeRecord<proto::HistorySegment>(entry);
    if (!segment.ok() || !ReadSegment(*segment, /*reads_logs=*/false).ok()) {
      return DeleteSegment(name, /*deletes_files=*/false);
    }
    FF_ASSIGN_OR_RETURN(
        const etcd::KeyValue listing,
        JobStore(context_.etcd)
            .ReadKey(kReplicatedFilePrefix + name + kLogsSuffix, GetEtcdDeadline()));
    FF_ASSIGN_OR_RETURN(auto logs, DecodeRecord<proto::ReplicatedFile>(listing));
    if (logs.replicas().empty() || files_.ReadFile(logs).ok()) {
      return absl::FailedPreconditionError(
          name + " is readable; remove its jobs one by one, or drain its hosts to move it");
    }
    logs.clear_replicas();  // The audit lists a replica again if its host returns.
    return files_.UpdateListing(listing, logs);
  });
}

absl::Status JobHistory::DeleteFinalRecord(const etcd::KeyValue& entry, bool is_archived) const {
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(entry.key(), entry.mod_revision());
  *request.add_on_success() = MakeDelete(entry.key());
  if (const auto record = DecodeRecord<proto::JobRecord>(entry);
      record.ok() && HoldsJobKey(record->summary())) {
    *request.add_on_success() = MakeDelete(GetJobKeyIndexKey(record->summary()));
  }
  // This excludes a segment that is being made of the record.
  if (!is_archived) *request.add_on_success() = MakePut(kHistoryVersionKey, "");
  return context_.etcd.RunTransaction(request, GetEtcdDeadline()).status();
}

absl::Status JobHistory::RemoveJob(const std::string& job_id) const {
  FF_ASSIGN_OR_RETURN(
      const etcd::KeyValue entry,
      JobStore(context_.etcd).ReadKey(kFinishedJobPrefix + job_id, GetEtcdDeadline()));
  if (entry.mod_revision() != 0) {
    FF_RETURN_IF_ERROR(DeleteFinalRecord(entry, /*is_archived=*/false));
  }
  return RetryAfterConflicts([&]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(SegmentList history, ListSegments());
    etcd::TxnRequest request;
    for (proto::HistorySegment& segment : history.segments) {
      if (!MayContainJob(segment, job_id)) continue;
      FF_ASSIGN_OR_RETURN(const proto::JobRecordList list,
                          ReadSegment(segment, /*reads_logs=*/false));
      const auto is_job = [&](const auto& record) { return record.summary().job_id() == job_id; };
      if (std::ranges::none_of(list.records(), is_job)) continue;
      // The files do not change, because a backup of etcd may list them.
      segment.add_removed_job_ids(job_id);
      *request.add_on_success() = MakeRecordPut(kHistorySegmentPrefix + segment.name(), segment);
    }
    if (request.on_success().empty()) return absl::OkStatus();
    return ChangeHistory(std::move(request), history.version);
  });
}

absl::StatusOr<bool> JobHistory::ArchiveRecords(int64_t expiry_unix_us) const {
  etcd::RangeRequest request = MakePrefixRead(kFinishedJobPrefix);
  request.set_limit(1);
  FF_ASSIGN_OR_RETURN(const auto oldest, context_.etcd.ReadRange(request, GetEtcdDeadline()));
  if (oldest.entries().empty()) return false;
  if (const auto record = DecodeRecord<proto::JobRecord>(oldest.entries(0));
      record.ok() ? record->summary().finished_unix_us() < expiry_unix_us
                  : absl::IsDataLoss(record.status())) {
    FF_RETURN_IF_ERROR(DeleteFinalRecord(oldest.entries(0), /*is_archived=*/false));
    return true;
  }
  if (oldest.count() < limits_.segment_job_count) return false;

  FF_ASSIGN_OR_RETURN(const etcd::KeyValue version,
                      JobStore(context_.etcd).ReadKey(kHistoryVersionKey, GetEtcdDeadline()));
  request.set_limit(limits_.segment_job_count);
  FF_ASSIGN_OR_RETURN(const auto range, context_.etcd.ReadRange(request, GetEtcdDeadline()));
  proto::JobRecordList list;
  for (const etcd::KeyValue& entry : range.entries()) {
    if (!IsRecordIntact(entry)) continue;
    FF_ASSIGN_OR_RETURN(*list.add_records(), DecodeRecord<proto::JobRecord>(entry));
  }
  FF_RETURN_IF_ERROR(AddSegment(std::move(list), version.mod_revision()));
  std::vector<absl::Status> statuses(range.entries_size());
  RunInParallel(statuses.size(), kConcurrentReadCount, [&](size_t index) {
    statuses[index] =
        DeleteFinalRecord(range.entries(static_cast<int>(index)), /*is_archived=*/true);
  });
  for (const absl::Status& status : statuses) FF_RETURN_IF_ERROR(status);
  return true;
}

absl::StatusOr<bool> JobHistory::DeleteOldestSegment(int64_t expiry_unix_us) const {
  etcd::RangeRequest request = MakePrefixRead(kHistorySegmentPrefix);
  request.set_limit(1);
  FF_ASSIGN_OR_RETURN(const auto oldest, context_.etcd.ReadRange(request, GetEtcdDeadline()));
  if (oldest.entries().empty()) return false;
  FF_ASSIGN_OR_RETURN(const auto segment, DecodeRecord<proto::HistorySegment>(oldest.entries(0)));
  if (oldest.count() <= limits_.max_segment_count &&
      segment.max_finished_unix_us() >= expiry_unix_us) {
    return false;
  }
  FF_RETURN_IF_ERROR(DeleteSegment(segment.name(), /*deletes_files=*/true));
  return true;
}

absl::Status JobHistory::CompactRecords(int64_t now_unix_us,
                                        const std::stop_token& stop_token) const {
  const int64_t expiry_unix_us = now_unix_us - ToMicroseconds(limits_.max_age);
  for (const auto run_step : {&JobHistory::ArchiveRecords, &JobHistory::DeleteOldestSegment}) {
    for (bool has_changed = true; has_changed && !stop_token.stop_requested();) {
      FF_ASSIGN_OR_RETURN(has_changed, (this->*run_step)(expiry_unix_us));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
