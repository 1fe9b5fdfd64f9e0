#include "store/parent_catalog.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "store/etcd/etcd_requests.h"
#include "store/schema.h"

namespace flockfork {
namespace {

constexpr char kParentPrefix[] = "/flockfork/parents/";
constexpr size_t kMaxNameLength = 128;

absl::Status ValidateName(const std::string& name) {
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("the parent name \"%s\" is invalid; use 1 to %d letters, digits, dots, "
                      "underscores or hyphens",
                      absl::CHexEscape(name.substr(0, kMaxNameLength)), kMaxNameLength));
}

}  // namespace

std::string GetParentKey(uid_t owner_uid, const std::string& name) {
  return absl::StrCat(kParentPrefix, owner_uid, "/", name);
}

absl::StatusOr<ParentCatalog::Entry> ParentCatalog::ReadEntry(uid_t owner_uid,
                                                              const std::string& name,
                                                              TimePoint deadline) {
  FF_RETURN_IF_ERROR(ValidateName(name));
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd_.ReadRange(MakeKeyRead(GetParentKey(owner_uid, name)), deadline));
  if (range.entries().empty()) return Entry();
  FF_ASSIGN_OR_RETURN(auto record, DecodeRecord<proto::ParentRecord>(range.entries(0)));
  return Entry{std::move(record), range.entries(0).mod_revision()};
}

absl::StatusOr<std::vector<proto::ParentRecord>> ParentCatalog::ListRecords(
    std::optional<uid_t> owner_uid, TimePoint deadline) {
  const std::string prefix = owner_uid.has_value() ? GetParentKey(*owner_uid, "") : kParentPrefix;
  return ReadAllRecords<proto::ParentRecord>(etcd_, prefix, deadline);
}

absl::StatusOr<bool> ParentCatalog::WriteRecord(const proto::ParentRecord& record,
                                                int64_t expected_revision, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, etcd_.GrantLease(kRecordTtl, deadline));
  const std::string key = GetParentKey(record.owner_uid(), record.name());
  return RunOperationIf(etcd_, RequireRevision(key, expected_revision),
                        MakeRecordPut(key, record, lease_id), deadline);
}

absl::Status ParentCatalog::DeleteRecord(const proto::ParentRecord& record, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const Entry entry, ReadEntry(record.owner_uid(), record.name(), deadline));
  if (IsDetached(entry.record) || entry.record.parent_id() != record.parent_id()) {
    return absl::OkStatus();
  }
  const std::string key = GetParentKey(record.owner_uid(), record.name());
  return RunOperationIf(etcd_, RequireRevision(key, entry.revision), MakeDelete(key), deadline)
      .status();
}

}  // namespace flockfork
