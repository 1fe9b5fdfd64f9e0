#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "proto/jobs.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

std::string GetParentKey(uid_t owner_uid, const std::string& name);

inline bool IsDetached(const proto::ParentRecord& record) { return !record.image_id().empty(); }

// The names of resident parents. The record of an attached parent can outlive it by up to
// kRecordTtl. ImageCatalog writes those of detached ones. Thread-safe.
class ParentCatalog {
 public:
  static constexpr std::chrono::seconds kRecordTtl = 5min;

  struct Entry {
    proto::ParentRecord record;
    int64_t revision = 0;  // 0 if the name has no record.
  };

  explicit ParentCatalog(EtcdClient& etcd) : etcd_(etcd) {}

  // Returns InvalidArgument for a malformed `name`.
  absl::StatusOr<Entry> ReadEntry(uid_t owner_uid, const std::string& name, TimePoint deadline);
  // Without `owner_uid`, lists the records of all users.
  absl::StatusOr<std::vector<proto::ParentRecord>> ListRecords(std::optional<uid_t> owner_uid,
                                                               TimePoint deadline);
  // Returns false if the name's revision is no longer `expected_revision`.
  absl::StatusOr<bool> WriteRecord(const proto::ParentRecord& record, int64_t expected_revision,
                                   TimePoint deadline);
  // Has no effect if another parent has the name.
  absl::Status DeleteRecord(const proto::ParentRecord& record, TimePoint deadline);

 private:
  EtcdClient& etcd_;
};

}  // namespace flockfork
