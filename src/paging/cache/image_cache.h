#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "base/step_thread.h"
#include "paging/cache/host_image.h"
#include "paging/cache/use_frequency.h"
#include "paging/counters.h"
#include "paging/generation.h"
#include "paging/resident_image.h"

namespace flockfork {

// All images of one host. An image is open while one of its generations is, and idle afterwards.
// Only idle images are evicted, and never by the kernel. Thread-safe.
class ImageCache {
 public:
  struct OpenedImage {
    std::shared_ptr<HostImage> image;
    // Other images of the same user that may have pages with the same digests.
    std::vector<std::weak_ptr<HostImage>> source_images;
  };

  // Verifies the images of earlier daemons in the background.
  ImageCache(const PagerOptions& options, PagingCounters& counters);

  // Returns the image of the generation, with every page that `config.delta` finds on this host.
  // Generations with the same image_id share it. Waits for the verification of similar images.
  absl::StatusOr<OpenedImage> OpenImage(const GenerationConfig& config);
  // Undoes one OpenImage. Requires that no process of that generation maps `image` any more.
  void CloseImage(const HostImage& image);

  // Makes room for a new 2 MiB block of an open image. Call it on the thread that then writes the
  // block, which thus gets the memory freed here. Returns false if the host stays over its limit.
  bool PrepareBlock();

  // See Pager.
  void ReserveMemory(uint64_t total_bytes);
  std::vector<ResidentImage> ListImages() const;
  std::vector<std::string> ListStoredImageIds() const;
  void RemoveImage(const std::string& image_id);
  uint64_t GetStoredBytes() const;
  uint64_t GetIdleBytes() const;
  uint64_t GetOpenBytes() const;
  uint64_t GetSpareBytes() const;
  uint64_t MeasureObtainableBytes();

 private:
  struct Entry {
    bool IsOpen() const { return open_count > 0; }

    uid_t owner_uid = 0;
    uint64_t affinity_key = 0;
    std::string image_id;
    bool is_stored = false;
    proto::ImageDelta delta;
    UseFrequency frequency;  // The image that was opened last has all uses of its affinity key.
    std::shared_ptr<HostImage> image;
    std::shared_ptr<BackingFile> file;                    // That of `image`.
    std::vector<std::weak_ptr<HostImage>> source_images;  // Empty while it is idle.
    size_t open_count = 1;
    // An earlier daemon's image before its verification, for which it counts as open.
    bool is_unverified = false;
    bool is_replaced = false;  // A later entry has the same image_id. This one only lends pages.
    // Its parent alternates with another one of the same data, so recycling would cost both.
    bool is_protected = false;
    bool is_superseded = false;  // A later image has all of its pages that are still current.
    uint64_t recycled_page_count = 0;
    uint64_t parent_number = 0;  // Equal for images that deltas have connected.
    uint64_t sequence_number = 0;
  };
  using EntryIterator = std::list<Entry>::iterator;
  struct Usage {
    uint64_t total_bytes = 0;
    uint64_t idle_bytes = 0;
    uint64_t unverified_bytes = 0;
  };

  EntryIterator FindEntry(uid_t owner_uid, const std::string& image_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static bool CanReopenImage(const Entry& entry, const proto::ImageLayout& layout);
  // Adds an open entry at the front.
  absl::Status CreateImage(const GenerationConfig& config) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Entry MakeEntry(const proto::ImageRecordHeader& header,
                  std::unique_ptr<ImageRecord> record) const;
  absl::Status AttachBestFile(Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CountUse(Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status AttachNewFile(Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status DeriveImage(Entry& entry, Entry& base, const proto::ImageDelta::Base& delta)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<std::weak_ptr<HostImage>> SelectSourceImages(const Entry& target_entry) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether `image` is that of `entry`, or lends to it directly or through other images.
  bool DependsOnImage(const Entry& entry, const HostImage& image) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the other entries that use the file of `entry`.
  std::vector<Entry*> ListFileSharers(const Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Usage MeasureUsage() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool EnforceLimits(const Usage& usage) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EvictBytes(uint64_t size_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool RecycleLentBlock(size_t retained_count, bool includes_protected)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RemoveObsoleteImages() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the available memory, after evicting what is needed to keep a minimum of it.
  uint64_t RelieveMemoryPressure() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  TimePoint MonitorMemory();
  // Frees removed images, records inherited digests and indexes idle images, all of which would
  // delay a fork.
  TimePoint MaintainImages();
  void VerifyImages();

  const PagerOptions& options_;
  PagingCounters& counters_;
  mutable absl::Mutex mutex_;
  ConditionVariable image_verified_;
  UniqueFd directory_ ABSL_GUARDED_BY(mutex_);
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // The most recently used first.
  std::vector<std::shared_ptr<HostImage>> removed_images_ ABSL_GUARDED_BY(mutex_);
  uint64_t image_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  StepThread pressure_thread_{"ff-pressure", [this] { return MonitorMemory(); }};
  StepThread maintenance_thread_{"ff-image-cache", [this] { return MaintainImages(); }};
  std::jthread verification_thread_;
};

}  // namespace flockfork
