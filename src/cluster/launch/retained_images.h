#pragma once

#include <absl/synchronization/mutex.h>

#include <list>

#include "base/step_thread.h"
#include "cluster/guest_process.h"
#include "cluster/launch/captured_image.h"

namespace flockfork {

class ParentHistory;

// The image of each process of this host that forks with guest_protocol::kRetainImage, until that
// process exits. Thread-safe.
class RetainedImages {
 public:
  explicit RetainedImages(ParentHistory& history);
  ~RetainedImages();

  // Replaces an earlier image of `guest`. Returns the copy of `image` that launches must use.
  SharedCapturedImage AddImage(const GuestProcess& guest, const std::string& capture_id,
                               const CapturedImage& image);

  // Returns null if `guest` needs a new capture: it has no image, a page of that is lost, or its
  // mounts, working directory or open files have changed.
  SharedCapturedImage FindCurrentImage(const GuestProcess& guest) const;
  // Removes and returns the image of a capture by a process of `owner_uid`, or returns null. Its
  // snapshot process ends with the result.
  SharedCapturedImage TakeCapture(uid_t owner_uid, const std::string& capture_id);

 private:
  struct Entry;
  using SharedEntry = std::shared_ptr<const Entry>;

  SharedEntry FindEntry(const std::function<bool(const SharedEntry&)>& matches) const;
  void RemoveEntries(const std::function<bool(const SharedEntry&)>& matches);
  TimePoint RemoveExitedGuests();

  ParentHistory& history_;
  mutable absl::Mutex mutex_;
  std::list<SharedEntry> entries_ ABSL_GUARDED_BY(mutex_);
  StepThread thread_;
};

}  // namespace flockfork
