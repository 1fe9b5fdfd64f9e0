#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "proto/stored_image.pb.h"
#include "store/parent_catalog.h"

namespace flockfork {

// Whether `text` is 32 characters of [0-9a-f]. No fork ID is that long.
bool IsImageId(const std::string& text);

absl::Status MakeImageNotFoundError(const std::string& image_id);

// The records of stored images, and their pins. An image is deleted once it has no pin. The name of
// a detached parent holds one. Thread-safe.
class ImageCatalog {
 public:
  struct Entry {
    proto::StoredImageRecord record;
    int64_t revision = 0;
    bool is_pinned = false;
  };

  explicit ImageCatalog(EtcdClient& etcd) : etcd_(etcd) {}

  // Writes the record of a new image, with a pin that ends with `lease_id`.
  absl::Status CreateImage(const proto::StoredImageRecord& record, const std::string& pin_name,
                           int64_t lease_id, TimePoint deadline);
  // Returns NotFound if there is no such image.
  absl::StatusOr<Entry> ReadEntry(const std::string& image_id, TimePoint deadline);
  // Omits corrupt records.
  absl::StatusOr<std::vector<Entry>> ListEntries(TimePoint deadline);
  // Returns Aborted unless the record still has the revision of `entry` and `condition` holds.
  absl::Status UpdateRecord(const Entry& entry, TimePoint deadline,
                            const std::optional<etcd::Comparison>& condition = std::nullopt);
  // Returns whether the image is gone.
  absl::StatusOr<bool> DeleteImageIfUnpinned(const std::string& image_id, TimePoint deadline);
  // Tells a recent deletion from the loss of a record in a restore of etcd.
  absl::StatusOr<bool> HasTombstone(const std::string& image_id, TimePoint deadline);

  // `pin_name` has no slash, and is not "name". Returns NotFound unless `owner_uid` has the image.
  // The pin ends with `lease_id`, unless that is 0.
  absl::Status AddPin(const std::string& image_id, uid_t owner_uid, const std::string& pin_name,
                      TimePoint deadline, int64_t lease_id = 0);
  absl::Status RemovePin(const std::string& image_id, const std::string& pin_name,
                         TimePoint deadline);
  // The same within another transaction. The first adds the comparison that the image exists. Its
  // caller checks the owner with ReadEntry.
  static void AppendPin(etcd::TxnRequest& request, const std::string& image_id,
                        const std::string& pin_name, int64_t lease_id = 0);
  static etcd::Operation MakePinDelete(const std::string& image_id, const std::string& pin_name);

  // Replaces `previous`, the entry of the same name, with the detached parent `record`, and moves
  // the name's pin. Both return false if the name no longer has the revision of `previous`.
  absl::StatusOr<bool> AssignName(const proto::ParentRecord& record,
                                  const ParentCatalog::Entry& previous, TimePoint deadline);
  absl::StatusOr<bool> RemoveName(const ParentCatalog::Entry& previous, TimePoint deadline);

 private:
  absl::StatusOr<bool> RunTransaction(const etcd::TxnRequest& request, TimePoint deadline);

  EtcdClient& etcd_;
};

}  // namespace flockfork
