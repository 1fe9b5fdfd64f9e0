#include "store/image_catalog.h"

#include <set>

#include "etcd_member/job_cluster_key.h"
#include "proto/index.pb.h"
#include "store/schema.h"

namespace flockfork {
namespace {

constexpr size_t kImageIdLength = 32;
constexpr char kRecordPrefix[] = "/flockfork/stored-images/records/";
constexpr char kPinPrefix[] = "/flockfork/stored-images/pins/";
// Rewritten with each pin, so that a deletion can require that none was added since its read.
constexpr char kLastPinPrefix[] = "/flockfork/stored-images/last-pins/";
constexpr char kNamePinName[] = "name";

std::string GetPinKey(const std::string& image_id, const std::string& pin_name) {
  return absl::StrCat(kPinPrefix, image_id, "/", pin_name);
}

}  // namespace

bool IsImageId(const std::string& text) {
  return text.size() == kImageIdLength &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

absl::Status MakeImageNotFoundError(const std::string& image_id) {
  return absl::NotFoundError(absl::StrFormat(
      "the stored image %.32s has been removed; run `flockfork serve --detach` again", image_id));
}

absl::Status ImageCatalog::CreateImage(const proto::StoredImageRecord& record,
                                       const std::string& pin_name, int64_t lease_id,
                                       TimePoint deadline) {
  const std::string key = kRecordPrefix + record.image_id();
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(key, 0);
  *request.add_on_success() = MakeRecordPut(key, record);
  *request.add_on_success() = MakePut(GetPinKey(record.image_id(), pin_name), "", lease_id);
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  if (result.response.succeeded() || result.was_retried) return absl::OkStatus();
  return absl::AlreadyExistsError("the image " + record.image_id() + " is already stored");
}

absl::StatusOr<ImageCatalog::Entry> ImageCatalog::ReadEntry(const std::string& image_id,
                                                            TimePoint deadline) {
  if (!IsImageId(image_id)) return MakeImageNotFoundError(image_id);
  etcd::TxnRequest request;
  *request.add_on_success() = MakeRead(MakeKeyRead(kRecordPrefix + image_id));
  *request.add_on_success() = MakeCountRead(GetPinKey(image_id, ""));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  const etcd::KeyValue& stored = GetFirstEntry(result.response, 0);
  if (stored.mod_revision() == 0) return MakeImageNotFoundError(image_id);
  FF_ASSIGN_OR_RETURN(auto record, DecodeRecord<proto::StoredImageRecord>(stored));
  return Entry{std::move(record), stored.mod_revision(),
               result.response.responses(1).range().count() > 0};
}

absl::StatusOr<std::vector<ImageCatalog::Entry>> ImageCatalog::ListEntries(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto records, ReadAllEntries(etcd_, kRecordPrefix, deadline));
  std::vector<Entry> entries;
  if (records.empty()) return entries;
  FF_ASSIGN_OR_RETURN(const auto pins, ReadAllEntries(etcd_, kPinPrefix, deadline));
  std::set<std::string> pinned_ids;
  for (const etcd::KeyValue& pin : pins) {
    pinned_ids.insert(pin.key().substr(sizeof kPinPrefix - 1, kImageIdLength));
  }
  for (const etcd::KeyValue& stored : records) {
    if (const auto record = DecodeRecord<proto::StoredImageRecord>(stored); record.ok()) {
      entries.push_back({*record, stored.mod_revision(), pinned_ids.contains(record->image_id())});
    }
  }
  return entries;
}

absl::Status ImageCatalog::UpdateRecord(const Entry& entry, TimePoint deadline,
                                        const std::optional<etcd::Comparison>& condition) {
  const std::string& image_id = entry.record.image_id();
  const std::string key = kRecordPrefix + image_id;
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(key, entry.revision);
  if (condition) *request.add_comparisons() = *condition;
  *request.add_on_success() = MakeRecordPut(key, entry.record);
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  if (result.response.succeeded()) return absl::OkStatus();
  // An earlier try of the same write can have changed the revision.
  FF_ASSIGN_OR_RETURN(const Entry current, ReadEntry(image_id, deadline));
  if (EncodeRecord(current.record) == EncodeRecord(entry.record)) return absl::OkStatus();
  return absl::AbortedError("another host has changed the record of image " + image_id);
}

absl::StatusOr<bool> ImageCatalog::DeleteImageIfUnpinned(const std::string& image_id,
                                                         TimePoint deadline) {
  const std::string last_pin_key = kLastPinPrefix + image_id;
  etcd::TxnRequest read;
  *read.add_on_success() = MakeRead(MakeKeyRead(last_pin_key));
  *read.add_on_success() = MakeCountRead(GetPinKey(image_id, ""));
  *read.add_on_success() = MakeRead(MakeKeyRead(kRecordPrefix + image_id));
  *read.add_on_success() = MakeRead(MakeKeyRead(kRestoreTimeKey));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(read, deadline));
  if (result.response.responses(1).range().count() > 0) return false;
  const int64_t last_pin_revision = GetFirstEntry(result.response, 0).mod_revision();
  const etcd::KeyValue& stored = GetFirstEntry(result.response, 2);
  // An earlier call has decided about its tombstone.
  if (stored.mod_revision() == 0) return true;
  // A backup from during the store does not show whether the image has got a name or a job since.
  // Without a tombstone, its replicas are quarantined.
  const auto record = DecodeRecord<proto::StoredImageRecord>(stored);
  const bool may_have_later_use =
      stored.mod_revision() < GetFirstEntry(result.response, 3).mod_revision() &&
      (last_pin_revision == 0 || !record.ok() || record->parts().empty());

  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(last_pin_key, last_pin_revision);
  *request.add_on_success() = MakeDelete(kRecordPrefix + image_id);
  *request.add_on_success() = MakeDelete(last_pin_key);
  if (!may_have_later_use) {
    *request.add_on_success() = MakeRecordPut(kTombstonePrefix + image_id, proto::ForkTombstone());
  }
  return RunTransaction(request, deadline);
}

absl::StatusOr<bool> ImageCatalog::HasTombstone(const std::string& image_id, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd_.ReadRange(MakeKeyRead(kTombstonePrefix + image_id), deadline));
  return !range.entries().empty();
}

absl::Status ImageCatalog::AddPin(const std::string& image_id, uid_t owner_uid,
                                  const std::string& pin_name, TimePoint deadline,
                                  int64_t lease_id) {
  FF_ASSIGN_OR_RETURN(const Entry entry, ReadEntry(image_id, deadline));
  if (entry.record.owner_uid() != owner_uid) return MakeImageNotFoundError(image_id);
  etcd::TxnRequest request;
  AppendPin(request, image_id, pin_name, lease_id);
  FF_ASSIGN_OR_RETURN(const bool is_pinned, RunTransaction(request, deadline));
  return is_pinned ? absl::OkStatus() : MakeImageNotFoundError(image_id);
}

absl::Status ImageCatalog::RemovePin(const std::string& image_id, const std::string& pin_name,
                                     TimePoint deadline) {
  return RunOperations(etcd_, {MakePinDelete(image_id, pin_name)}, deadline).status();
}

void ImageCatalog::AppendPin(etcd::TxnRequest& request, const std::string& image_id,
                             const std::string& pin_name, int64_t lease_id) {
  *request.add_comparisons() = RequireKey(kRecordPrefix + image_id);
  *request.add_on_success() = MakePut(GetPinKey(image_id, pin_name), "", lease_id);
  *request.add_on_success() = MakePut(kLastPinPrefix + image_id, "");
}

etcd::Operation ImageCatalog::MakePinDelete(const std::string& image_id,
                                            const std::string& pin_name) {
  return MakeDelete(GetPinKey(image_id, pin_name));
}

absl::StatusOr<bool> ImageCatalog::AssignName(const proto::ParentRecord& record,
                                              const ParentCatalog::Entry& previous,
                                              TimePoint deadline) {
  const std::string key = GetParentKey(record.owner_uid(), record.name());
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(key, previous.revision);
  *request.add_on_success() = MakeRecordPut(key, record);
  AppendPin(request, record.image_id(), kNamePinName);
  if (IsDetached(previous.record)) {
    *request.add_on_success() = MakePinDelete(previous.record.image_id(), kNamePinName);
  }
  return RunTransaction(request, deadline);
}

absl::StatusOr<bool> ImageCatalog::RemoveName(const ParentCatalog::Entry& previous,
                                              TimePoint deadline) {
  const std::string key = GetParentKey(previous.record.owner_uid(), previous.record.name());
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(key, previous.revision);
  *request.add_on_success() = MakeDelete(key);
  *request.add_on_success() = MakePinDelete(previous.record.image_id(), kNamePinName);
  return RunTransaction(request, deadline);
}

absl::StatusOr<bool> ImageCatalog::RunTransaction(const etcd::TxnRequest& request,
                                                  TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  return result.response.succeeded();
}

}  // namespace flockfork
