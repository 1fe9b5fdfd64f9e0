// The hosts, job files and destination of one job in memory, with seeded orders of events.
#pragma once

#include <algorithm>
#include <random>

#include "job_output/output_controller.h"
#include "job_output/stored_bytes.h"

namespace flockfork {

// A program that aligns at random writes another `variant` of a task's records in some runs.
struct SimulatedRecord {
  uint8_t key = 0;
  uint8_t task_index = 0;
  uint8_t ordinal = 0;
  uint8_t variant : 7 = 0;
  uint8_t is_duplicate : 1 = 0;

  SortKey GetSetKey() const { return (key + 2 * ordinal) % 13; }
  auto operator<=>(const SimulatedRecord&) const = default;
};

// Uses only the generator's raw values, since distributions differ between standard libraries.
class SimulatedPool final : private OutputIo {
 public:
  using Records = std::vector<SimulatedRecord>;
  static constexpr std::string_view kHeader = "header";

  explicit SimulatedPool(uint32_t seed) : generator_(seed) {}

  uint64_t DrawNumber(uint64_t limit) { return generator_() % limit; }
  std::string DrawHost() { return {static_cast<char>('a' + DrawNumber(host_count))}; }

  static Records MakeRecords(uint8_t task_index, uint8_t variant) {
    Records records;
    for (uint8_t ordinal = 0; ordinal != (task_index * 5 + 6) % 8; ++ordinal) {
      const auto key = static_cast<uint8_t>((task_index * 7 + ordinal * 3 + variant % 3) % 10);
      records.push_back({key, task_index, ordinal, variant});
    }
    // This variant differs from the first only in its order.
    if (variant == 3 && !records.empty()) std::swap(records.front().key, records.back().key);
    return records;
  }

  static uint64_t ComputeChecksum(const Records& records, bool ignores_order) {
    uint64_t checksum = 0;
    for (SimulatedRecord record : records) {
      if (ignores_order) record = {record.key, record.task_index};
      checksum += std::hash<std::string_view>()(ViewBytes(record));
    }
    return checksum;
  }

  // Returns all but the least record of each set.
  static Records FindDuplicates(Records records) {
    std::ranges::sort(records);
    std::set<SortKey> set_keys;
    Records duplicates;
    for (const SimulatedRecord& record : records) {
      if (!set_keys.insert(record.GetSetKey()).second) duplicates.push_back(record);
    }
    return duplicates;
  }

  static void MarkDuplicates(const Records& duplicates, Records& records) {
    for (SimulatedRecord& record : records) {
      const auto has_same_id = [&record](const SimulatedRecord& duplicate) {
        return duplicate.task_index == record.task_index && duplicate.ordinal == record.ordinal;
      };
      if (std::ranges::any_of(duplicates, has_same_id)) record.is_duplicate = 1;
    }
  }

  // Ends the previous controller, as in a crash.
  void StartController() {
    events_.clear();
    controller.emplace(options, static_cast<OutputIo&>(*this));
    recovered_results_ = logged_results_;
    added_task_count_ = appended_count_ = 0;
    released_task_indexes_.clear();
    file_checksums.clear();
    is_destination_busy_ = false;
    staging_file_ = std::make_shared<StagingFile>();
  }

  // Returns false if nothing can happen any more.
  bool RunStep() {
    if (added_task_count_ < task_count && controller->CanAddTask() &&
        (events_.empty() || DrawNumber(2) == 0)) {
      controller->AddTask(/*cost=*/1, ++added_task_count_ == task_count);
      return true;
    }
    if (events_.empty()) return false;
    std::swap(events_[DrawNumber(events_.size())], events_.back());
    const std::function<void()> event = std::move(events_.back());
    events_.pop_back();
    event();
    return true;
  }

  void WipeHost(const std::string& host) {
    std::erase_if(files_, [&host](const auto& entry) { return entry.second.host == host; });
  }
  void DeleteRandomFile() { files_.erase(DrawNumber(next_id_)); }
  void ProbeHost(const std::string& host) {
    proto::TaskSummary report;
    report.mutable_failure()->add_unreachable_hosts(host);
    if (broken_links.contains({"", host})) DeliverSummary(report, controller->StartProbe());
  }

  std::string JoinOutput() const {
    std::string output;
    for (const auto& [offset, bytes] : staging_file_->parts) {
      FF_CHECK(offset == output.size());
      output += bytes;
    }
    return output + staging_file_->tail;
  }

  OutputOptions options;
  size_t task_count = 1;
  size_t host_count = 1;
  uint32_t core_count = 6;
  bool is_deterministic = true;
  // Pairs of a reader and a holder. An empty name stands for all readers.
  std::set<std::pair<std::string, std::string>> broken_links;
  std::set<std::string> hosts_without_mount;

  std::optional<OutputController> controller;
  size_t align_run_count = 0;
  size_t merge_run_count = 0;
  size_t decision_run_count = 0;
  size_t restart_count = 0;
  size_t max_merge_request_bytes = 0;
  std::vector<uint64_t> file_checksums;  // Of the run of each task whose files are used.
  size_t max_pending_merge_count = 0;    // Only valid without a takeover.

 private:
  struct File {
    std::string host;
    std::string content;
  };
  struct StagingFile {
    std::map<uint64_t, std::string> parts;  // By offset.
    std::string tail;
  };
  using Work = std::function<void(proto::TaskSummary&)>;

  void DeliverSummary(proto::TaskSummary summary, const SummaryCallback& on_finish) {
    events_.emplace_back(
        std::bind_front(on_finish, std::make_shared<proto::TaskSummary>(std::move(summary))));
  }

  // `key` is empty for a task whose result is not logged.
  void RunTask(const std::string& key, const SummaryCallback& on_finish, const Work& work) {
    if (auto entry = recovered_results_.extract(key)) {
      return DeliverSummary(std::move(entry.mapped()), on_finish);
    }
    events_.emplace_back([=, this] {
      proto::TaskSummary summary;
      if (excluded_worker_ids_.size() == host_count) {  // The pool replaces the workers.
        excluded_worker_ids_.clear();
        first_worker_id_ += 256;
      }
      do {
        summary.set_host(DrawHost());
        summary.set_worker_id(first_worker_id_ + summary.host()[0]);
      } while (excluded_worker_ids_.contains(summary.worker_id()));
      work(summary);
      if (!key.empty() && !summary.has_failure()) logged_results_[key] = summary;
      DeliverSummary(std::move(summary), on_finish);
    });
  }

  void CreateFile(std::string_view content, proto::TaskSummary& summary) {
    summary.mutable_file()->set_host(summary.host());
    summary.mutable_file()->set_file_id(next_id_);
    files_[next_id_++] = {summary.host(), std::string(content)};
  }

  void StoreOutput(const Records& records, proto::TaskSummary& summary) {
    proto::StoredBytes& output = *summary.mutable_output() =
        EncodeBytes(ViewBytes(records), /*should_compress=*/false);
    if (DrawNumber(8) == 0) return;
    CreateFile(std::exchange(*output.mutable_inline_data(), {}), summary);
    *output.mutable_file() = summary.file();
  }

  // On failure, returns null and adds the cause to the summary of the `reader`.
  const std::string* ReadFile(const std::string& host, uint64_t file_id,
                              proto::TaskSummary& reader) const {
    if (broken_links.contains({"", host})) {
      reader.mutable_failure()->add_unreachable_hosts(host);
    } else if (broken_links.contains({reader.host(), host})) {
      reader.mutable_failure()->add_separated_hosts(host);
    } else if (!files_.contains(file_id)) {
      reader.mutable_failure()->add_lost_file_ids(file_id);
    } else {
      return &files_.at(file_id).content;
    }
    return nullptr;
  }

  std::string ReadBytes(const proto::StoredBytes& bytes, proto::TaskSummary& reader) const {
    const std::string* const data =
        bytes.has_file() ? ReadFile(bytes.file().host(), bytes.file().file_id(), reader)
                         : &bytes.inline_data();
    if (data == nullptr) return "";
    return data->substr(bytes.file_offset() + bytes.skipped_bytes(), bytes.size_bytes());
  }

  std::string ReadPart(const proto::WriteRequest& request, proto::TaskSummary& reader) const {
    std::string bytes;
    for (const proto::StoredBytes& piece : request.pieces()) bytes += ReadBytes(piece, reader);
    return bytes;
  }

  bool MarksDuplicates() const { return options.optical_distance.has_value(); }

  void SetReadPolicy(const proto::ReadPolicy& /*policy*/) override {}
  void ExcludeWorker(uint64_t worker_id) override {
    if (worker_id >= first_worker_id_) excluded_worker_ids_.insert(worker_id);
  }

  void RunAlignTask(size_t task_index, bool /*is_repeat*/, SummaryCallback on_finish) override {
    FF_CHECK(!released_task_indexes_.contains(task_index));
    RunTask(absl::StrCat(task_index), on_finish, [=, this](proto::TaskSummary& summary) {
      ++align_run_count;
      const Records records =
          MakeRecords(task_index, is_deterministic ? 0 : DrawNumber(MarksDuplicates() ? 4 : 3));
      if (!options.is_sorted) return StoreOutput(records, summary);
      CreateFile(ViewBytes(records), summary);
      *summary.mutable_details()->mutable_file() = summary.file();
      if (!records.empty()) summary.mutable_runs()->add_runs();
      for (const SimulatedRecord& record : records) summary.mutable_runs()->add_samples(record.key);
      summary.mutable_runs()->set_checksum(ComputeChecksum(records, MarksDuplicates()));
      if (!MarksDuplicates()) return;
      proto::RunSummary& signatures = *summary.mutable_signatures();
      *signatures.mutable_runs() = summary.runs().runs();
      for (const SimulatedRecord& record : records) signatures.add_samples(record.GetSetKey());
      signatures.set_checksum(ComputeChecksum(records, /*ignores_order=*/false));
    });
  }

  void RunPartitionTask(proto::PartitionRequest request, SummaryCallback on_finish) override {
    const std::string table = request.SerializeAsString();
    RunTask(table, on_finish, [=, this](proto::TaskSummary& summary) {
      for (const auto& task : request.tasks()) {
        if (ReadFile(request.host(), task.file_id(), summary) == nullptr) return;
      }
      CreateFile(table, summary);
      summary.set_core_count(core_count);
    });
  }

  void StoreDuplicateList(Records duplicates, const proto::MergeRequest& request,
                          proto::TaskSummary& summary) {
    ++decision_run_count;
    if (duplicates.empty()) return;
    const std::vector<Splitter> splitters = ParseSplitters(request.decision());
    for (SimulatedRecord& record : duplicates)
      record.key = FindRange(splitters, {record.key, record.task_index});
    CreateFile(ViewBytes(duplicates), summary);
    summary.mutable_duplicate_list()->add_runs();
    summary.mutable_duplicate_counts()->add_record_counts(duplicates.size());
  }

  void MergeRange(const proto::MergeRequest& request, proto::TaskSummary& summary) {
    Records range;
    Records duplicates;
    for (const proto::MergeRequest::SliceTable& name : request.tables()) {
      const std::string* content = ReadFile(name.file().host(), name.file().file_id(), summary);
      proto::PartitionRequest table;
      if (content == nullptr || !table.ParseFromString(*content)) return;
      const auto get_splitter = [&](int offset) {
        const int index = static_cast<int>(request.range_index()) + offset;
        return Splitter{table.splitter_keys(index), table.splitter_task_indexes(index)};
      };
      for (const auto& task : table.tasks()) {
        content = ReadFile(name.run_host(), task.file_id(), summary);
        if (content == nullptr) return;
        for (std::string_view bytes = *content; !bytes.empty();) {
          const auto record = TakeValue<SimulatedRecord>(bytes);
          const Splitter position{request.has_decision() ? record.GetSetKey() : record.key,
                                  task.task_index()};
          if (position < get_splitter(0) || position >= get_splitter(1)) continue;
          (name.has_duplicate_lists() ? duplicates : range).push_back(record);
        }
      }
    }
    if (request.has_decision()) return StoreDuplicateList(FindDuplicates(range), request, summary);
    ++merge_run_count;
    std::ranges::sort(range);
    summary.set_range_checksum(ComputeChecksum(range, MarksDuplicates()));
    MarkDuplicates(duplicates, range);
    StoreOutput(range, summary);
  }

  void RunMergeTask(proto::MergeRequest request, const std::string& content_key,
                    SummaryCallback on_finish) override {
    max_merge_request_bytes = std::max(max_merge_request_bytes, request.ByteSizeLong());
    max_pending_merge_count = std::max(max_pending_merge_count, ++pending_merge_count_);
    RunTask(content_key, on_finish, [=, this](proto::TaskSummary& summary) {
      --pending_merge_count_;
      MergeRange(request, summary);
    });
  }

  void WritePart(proto::WriteRequest request, bool is_local, SummaryCallback on_finish) override {
    const Work write_part = [=, this, file = staging_file_](proto::TaskSummary& summary) {
      const std::string bytes = ReadPart(request, summary);
      if (hosts_without_mount.contains(summary.host())) summary.mutable_failure();
      if (summary.has_failure()) return;
      FF_CHECK(bytes.size() % options.part_limits->alignment_bytes == 0);
      FF_CHECK(bytes.size() >= options.part_limits->min_bytes);
      FF_CHECK(file->parts.emplace(request.offset(), bytes).first->second == bytes);
      summary.mutable_receipt()->set_part_index(request.part_index());
    };
    if (!is_local) return RunTask("", on_finish, write_part);
    events_.emplace_back([=, this] {
      proto::TaskSummary summary;
      write_part(summary);
      DeliverSummary(std::move(summary), on_finish);
    });
  }

  void LoadOutput(LoadedOutput output, std::function<void(LoadedOutput)> on_finish) override {
    events_.emplace_back([=, this]() mutable {
      const auto report = std::make_shared<proto::TaskSummary>();
      const auto bytes = std::make_shared<std::string>(
          output.has_bytes ? ReadBytes(output.summary->output(), *report) : "");
      if (report->has_failure()) output.summary = report;
      output.bytes = *bytes;
      output.owner_of_bytes = bytes;
      events_.emplace_back(std::bind_front(on_finish, output));
    });
  }

  void ReloadTaskFiles(size_t task_index, SharedSummary summary,
                       SummaryCallback on_finish) override {
    events_.emplace_back([=, this] {
      proto::TaskSummary report;
      ReadBytes(summary->details(), report);
      if (!report.has_failure()) {
        if (task_index == 0) file_checksums.clear();
        FF_CHECK(task_index == file_checksums.size());
        file_checksums.push_back(summary->runs().checksum());
      }
      DeliverSummary(std::move(report), on_finish);
    });
  }

  void UseDestination(const std::function<void()>& finish) {
    FF_CHECK(!std::exchange(is_destination_busy_, true));
    events_.emplace_back([=, this] {
      is_destination_busy_ = false;
      finish();
    });
  }

  size_t GetFirstWrittenIndex() const { return options.is_sorted ? task_count : 0; }

  void AppendOutput(LoadedOutput output, std::function<void(std::string)> on_finish) override {
    FF_CHECK(output.index == appended_count_++);
    if (output.index < GetFirstWrittenIndex())
      file_checksums.push_back(output.summary->runs().checksum());
    UseDestination([=, this] {
      const std::string literal(output.index == GetFirstWrittenIndex() ? kHeader : "");
      if (output.has_bytes) staging_file_->tail.append(literal).append(output.bytes);
      on_finish(output.has_bytes ? "" : literal);
    });
  }

  void AppendTail(std::vector<proto::PartReceipt> receipts, proto::WriteRequest tail,
                  SummaryCallback on_finish) override {
    FF_CHECK(receipts.size() == staging_file_->parts.size());
    UseDestination([=, this] {
      const auto summary = std::make_shared<proto::TaskSummary>();
      staging_file_->tail = ReadPart(tail, *summary);
      on_finish(summary);
    });
  }

  void RestartOutput(size_t /*index*/, std::function<void()> on_finish) override {
    ++restart_count;
    appended_count_ = GetFirstWrittenIndex();
    staging_file_ = std::make_shared<StagingFile>();
    UseDestination(on_finish);
  }

  void RemoveFile(const proto::JobFileName& name) override { files_.erase(name.file_id()); }
  void ReleaseSpooledInput(size_t /*task_index*/) override {}
  void ReleaseInput(size_t task_index) override { released_task_indexes_.insert(task_index); }

  std::mt19937_64 generator_;
  std::vector<std::function<void()>> events_;
  std::map<uint64_t, File> files_;
  size_t pending_merge_count_ = 0;
  uint64_t next_id_ = 1;
  uint64_t first_worker_id_ = 0;
  std::set<uint64_t> excluded_worker_ids_;
  std::map<std::string, proto::TaskSummary> logged_results_;

  // Of the current controller.
  std::map<std::string, proto::TaskSummary> recovered_results_;
  std::shared_ptr<StagingFile> staging_file_;
  std::set<size_t> released_task_indexes_;
  size_t added_task_count_ = 0;
  size_t appended_count_ = 0;
  bool is_destination_busy_ = false;
};

}  // namespace flockfork
