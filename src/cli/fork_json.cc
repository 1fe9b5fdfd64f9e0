#include "cli/fork_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <iostream>

#include "cli/listing.h"

namespace flockfork {
namespace {

double ToMilliseconds(int64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

Json DescribeResult(const proto::ResultRecord& result) {
  return {{"size_bytes", result.size_bytes()},
          {"digest", absl::BytesToHexString(result.digest())},
          {"attempt", result.attempt()},
          {"replica_hosts", result.replica_hosts()},
          {"is_collected", result.is_collected()}};
}

Json DescribePaging(const proto::PagingSummary& paging) {
  Json samples = Json::array();
  for (const auto& sample : paging.samples()) {
    samples.push_back({sample.elapsed_ms(), sample.received_bytes(), sample.stalled_ms()});
  }
  return {{"fault_count", paging.fault_count()},
          {"received_bytes", paging.received_bytes()},
          {"reused_bytes", paging.reused_bytes()},
          {"samples", samples}};
}

// The values are null if the attempt's host has not reported them.
void AddUsage(const auto& attempt, Json& description) {
  const proto::ResourceUsage& usage = attempt.usage();
  const double cpu_seconds = std::round(static_cast<double>(usage.cpu_us()) / 1e3) / 1e3;
  description["cpu_seconds"] = attempt.has_usage() ? Json(cpu_seconds) : Json();
  description["peak_memory_bytes"] = attempt.has_usage() ? Json(usage.peak_memory_bytes()) : Json();
}

Json DescribeClone(int clone_id, const proto::MemberRecord& clone) {
  Json earlier_attempts = Json::array();
  for (const proto::EarlierAttempt& attempt : clone.earlier_attempts()) {
    earlier_attempts.push_back({{"host", attempt.host_name()},
                                {"failure_reason", attempt.failure_reason()},
                                {"started_at", FormatTime(attempt.started_unix_us())},
                                {"ended_at", FormatTime(attempt.ended_unix_us())}});
    AddUsage(attempt, earlier_attempts.back());
    if (attempt.is_suspension()) earlier_attempts.back()["state"] = "suspended";
    if (attempt.omitted_successor_count() > 0) {
      earlier_attempts.back()["omitted_successor_count"] = attempt.omitted_successor_count();
    }
  }
  Json description = {
      {"clone_id", clone_id},
      {"host", clone.host().name()},
      {"state", absl::AsciiStrToLower(proto::MemberRecord::State_Name(clone.state()))},
      {"attempt", clone.attempt()},
      {"failure_reason", clone.failure_reason()},
      {"earlier_attempts", earlier_attempts},
      {"started_at", FormatTime(clone.started_unix_us())},
      {"ended_at", FormatTime(clone.ended_unix_us())},
      {"result", clone.has_result() ? DescribeResult(clone.result()) : Json()},
      {"paging", DescribePaging(clone.paging())}};
  AddUsage(clone, description);
  if (clone.is_frozen()) description["is_frozen"] = true;
  return description;
}

Json GetServerNames(const proto::ForkRecord& record, bool is_complete) {
  Json names = Json::array();
  for (const proto::HostReference& server : record.memory_servers()) {
    if ((std::ranges::count(record.complete_server_names(), server.name()) > 0) == is_complete) {
      names.push_back(server.name());
    }
  }
  return names;
}

std::string GetStateName(proto::ForkSummary::State state, proto::ForkRecord::Phase phase) {
  if (phase == proto::ForkRecord::QUEUED) return "queued";
  return absl::AsciiStrToLower(proto::ForkSummary::State_Name(state));
}

}  // namespace

Json FormatTime(int64_t unix_us) {
  if (unix_us == 0) return nullptr;
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(unix_us),
                          absl::UTCTimeZone());
}

Json DescribeHost(const proto::HostStatus& host) {
  const proto::HostRecord& record = host.record();
  return {{"host", record.host().name()},
          {"state", !host.is_up()          ? "down"
                    : record.is_draining() ? "draining"
                                           : "ready"},
          {"clone_count", host.clone_count()},
          {"served_fork_count", host.served_fork_count()},
          {"address", record.host().address()},
          {"core_count", record.core_count()},
          {"memory_bytes", record.memory_bytes()},
          {"image_count", record.images().image_count()},
          {"image_bytes", record.images().image_bytes()}};
}

Json DescribeForkSummary(const proto::ForkSummary& fork) {
  return {{"fork_id", fork.fork_id()},
          {"parent_host", fork.parent_host()},
          {"state", GetStateName(fork.state(), fork.phase())},
          {"clone_count", fork.clone_count()},
          {"owner_uid", fork.owner_uid()},
          {"created_at", FormatTime(fork.created_unix_us())},
          {"program", fork.program()},
          {"label", fork.label()}};
}

Json DescribeFork(const proto::ForkDetails& fork) {
  const proto::ForkRecord& record = fork.record();
  Json clones = Json::array();
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    clones.push_back(DescribeClone(clone_id, fork.members(clone_id)));
  }
  return {{"fork_id", record.fork_id()},
          {"state", GetStateName(fork.state(), record.phase())},
          {"phase", absl::AsciiStrToLower(proto::ForkRecord::Phase_Name(record.phase()))},
          {"abort_reason", record.abort_reason()},
          {"wait_reason", fork.wait_reason()},
          {"command", record.command()},
          {"label", record.label()},
          {"owner_uid", record.owner_uid()},
          {"parent_host", record.parent_host().name()},
          {"coordinator", record.coordinator().name()},
          {"epoch", record.epoch()},
          {"created_at", FormatTime(record.created_unix_us())},
          {"admitted_at", FormatTime(record.admitted_unix_us())},
          {"finished_at", FormatTime(record.finished_unix_us())},
          {"pause_ms", ToMilliseconds(record.pause_us())},
          {"start_ms", ToMilliseconds(record.start_us())},
          {"descriptor_bytes", record.descriptor_bytes()},
          {"image_bytes", record.image_bytes()},
          {"memory_servers", GetServerNames(record, /*is_complete=*/true)},
          {"filling_standbys", GetServerNames(record, /*is_complete=*/false)},
          {"repeated_restore_hosts", record.repeated_restore_host_names()},
          {"members", clones}};
}

void PrintFields(const Json& object) {
  Json fields = Json::array();
  for (const auto& field : object.items()) {
    const Json& value = field.value();
    const bool is_blank = value.is_string() ? value.get<std::string>().empty() : value.empty();
    if (!is_blank && field.key() != "members") {
      fields.push_back({{"field", field.key()}, {"value", value}});
    }
  }
  PrintListing(fields, /*is_json=*/false);
}

void PrintForkTables(const Json& fork) {
  PrintFields(fork);
  Json rows = Json::array();
  const auto add_row = [&rows](const Json& clone, const Json& attempt, size_t attempt_number) {
    const Json result = attempt.value("result", Json());
    const auto get_cell = [&](const char* key) {
      return attempt[key].is_null() ? Json("-") : attempt[key];
    };
    rows.push_back({{"clone_id", clone["clone_id"]},
                    {"attempt", attempt_number},
                    {"host", attempt["host"]},
                    {"state", attempt.value("state", "failed")},
                    {"cpu_seconds", get_cell("cpu_seconds")},
                    {"peak_memory_bytes", get_cell("peak_memory_bytes")},
                    {"result_bytes", result.is_null() ? Json("-") : result["size_bytes"]},
                    {"failure_reason", attempt["failure_reason"]}});
  };
  for (const Json& clone : fork["members"]) {
    size_t attempt_number = 0;
    for (const Json& attempt : clone["earlier_attempts"]) {
      add_row(clone, attempt, ++attempt_number);
      attempt_number += attempt.value("omitted_successor_count", 0U);
    }
    add_row(clone, clone, clone["attempt"]);
  }
  std::cout << '\n';
  PrintListing(rows, /*is_json=*/false);
}

}  // namespace flockfork
