#include "paging/cache/image_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "paging/cache/indirect_delta.h"
#include "system/image_file_system.h"

namespace flockfork {
namespace {

// Each image takes descriptors and mappings of the daemon.
constexpr size_t kMaxIdleImageCount = 32;
// A page that is on no source image costs a lookup in each.
constexpr size_t kMaxSourceImageCount = 4;

// A block counts as lent before all its pages are, because some differ in each parent. Its eviction
// waits for this many later blocks, by when the offers for the other pages have usually arrived.
constexpr size_t kRetainedLentBlockCount = 64;
constexpr size_t kRetainedLentBlockCountWhenFull = 4;

// Available memory is checked again before other processes can have used it up at this rate.
constexpr uint64_t kAllocatedBytesPerMillisecond = uint64_t{32} << 20;
constexpr Duration kMinPressureInterval = 20ms;
constexpr Duration kMaxPressureInterval = 1s;

bool IsNearlyAll(uint64_t part, uint64_t whole) { return part >= whole - whole / 16; }

UseFrequency MakeSingleUse() {
  UseFrequency frequency;
  frequency.AddUse(Clock::now());
  return frequency;
}

// Returns the number of present pages of memory, and that of all its data pages.
std::pair<uint64_t, uint64_t> CountMemoryPages(const HostImage& image) {
  uint64_t present_count = 0;
  for (const proto::MemoryExtent& extent : image.GetIndex().GetLayout().memory_extents()) {
    present_count += image.GetPresentPages().Count({extent.first_page(), extent.page_count()});
  }
  return {present_count, image.GetIndex().CountMemoryPages(image.GetIndex().GetAllPages())};
}

// Each process gets its own copy of a page that a read-only file lacks, and no huge page around
// it. Once a series of forks has accumulated many such pages, a new file is cheaper.
bool IsFileWorthSharing(const HostImage& image, const HostImage& base,
                        const proto::ImageDelta::Base& delta) {
  const PageSet& huge_pages = base.GetMappedExtents().GetHugeBlockPages();
  uint64_t intact_count = 0;
  VisitBlocks(base.GetIndex().GetAllPages(), [&](PageRange block) {
    if (base.GetCopiedPages().Count(block) == 0) intact_count += huge_pages.Count(block);
  });
  return IsNearlyAll(intact_count, huge_pages.GetSize()) &&
         IsNearlyAll(image.CountInheritablePages(base, delta),
                     image.GetMappedExtents().GetDataPageCount());
}

proto::ImageRecordHeader MakeRecordHeader(const GenerationConfig& config,
                                          uint64_t sequence_number) {
  proto::ImageRecordHeader header;
  header.set_image_id(config.image_id);
  *header.mutable_layout() = config.layout;
  header.set_owner_uid(config.owner_uid);
  header.set_affinity_key(config.affinity_key);
  header.set_is_stored(config.is_stored);
  header.set_sequence_number(sequence_number);
  for (const AddressRange range : config.mappable_ranges) {
    proto::ImageRecordHeader::AddressRange& encoded_range = *header.add_mappable_ranges();
    encoded_range.set_address(range.address);
    encoded_range.set_size_bytes(range.size_bytes);
  }
  return header;
}

}  // namespace

absl::StatusOr<ImageCache::OpenedImage> ImageCache::OpenImage(const GenerationConfig& config) {
  const absl::MutexLock lock(&mutex_);
  image_verified_.WaitForCondition(mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return std::ranges::none_of(entries_, [&](const Entry& entry) {
      return entry.is_unverified &&
             (entry.affinity_key == config.affinity_key || entry.image_id == config.image_id);
    });
  });
  const auto earlier = FindEntry(config.owner_uid, config.image_id);
  if (earlier != entries_.end() && CanReopenImage(*earlier, config.layout)) {
    ++earlier->open_count;
    earlier->is_stored |= config.is_stored;
    earlier->is_protected |= std::exchange(earlier->recycled_page_count, 0) > 0;
    entries_.splice(entries_.begin(), entries_, earlier);
  } else {
    FF_RETURN_IF_ERROR(CreateImage(config));
    if (earlier != entries_.end()) earlier->is_replaced = true;
  }
  Entry& entry = entries_.front();
  CountUse(entry);
  RemoveObsoleteImages();
  if (entry.open_count == 1) entry.source_images = SelectSourceImages(entry);
  return OpenedImage{entry.image, entry.source_images};
}

bool ImageCache::CanReopenImage(const Entry& entry, const proto::ImageLayout& layout) {
  // A later image can have taken over the file, which processes must map.
  if (entry.file == nullptr && entry.image->GetMappedExtents().GetPages().GetSize() > 0)
    return false;
  const auto [present_count, data_count] = CountMemoryPages(*entry.image);
  return (entry.IsOpen() || entry.image->IsFileWritable() ||
          IsNearlyAll(present_count, data_count)) &&
         entry.image->GetIndex().GetLayout().SerializeAsString() == layout.SerializeAsString();
}

ImageCache::EntryIterator ImageCache::FindEntry(uid_t owner_uid, const std::string& image_id) {
  return std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.owner_uid == owner_uid && entry.image_id == image_id && !entry.is_replaced &&
           !entry.is_unverified;
  });
}

absl::Status ImageCache::CreateImage(const GenerationConfig& config) {
  if (!directory_.IsValid()) {
    FF_ASSIGN_OR_RETURN(directory_, CreateImageFileSystem());
  }
  const proto::ImageRecordHeader header = MakeRecordHeader(config, ++image_count_);
  FF_ASSIGN_OR_RETURN(auto record, ImageRecord::Create(directory_.Get(), header));
  Entry entry = MakeEntry(header, std::move(record));
  entry.delta = config.delta;
  if (absl::Status status = AttachBestFile(entry); !status.ok()) {
    entry.image->GetRecord().Unlink();
    return status;
  }
  const auto [present_count, data_count] = CountMemoryPages(*entry.image);
  entry.is_protected |= !config.delta.bases().empty() && 2 * present_count < data_count &&
                        std::ranges::any_of(entries_, [&](const Entry& other) {
                          return other.affinity_key == entry.affinity_key &&
                                 other.parent_number != entry.parent_number;
                        });
  entries_.push_front(std::move(entry));
  return absl::OkStatus();
}

ImageCache::Entry ImageCache::MakeEntry(const proto::ImageRecordHeader& header,
                                        std::unique_ptr<ImageRecord> record) const {
  return {.owner_uid = header.owner_uid(),
          .affinity_key = header.affinity_key(),
          .image_id = header.image_id(),
          .is_stored = header.is_stored(),
          .image = std::make_shared<HostImage>(header, std::move(record), options_),
          .parent_number = header.sequence_number(),
          .sequence_number = header.sequence_number()};
}

absl::Status ImageCache::AttachBestFile(Entry& entry) {
  if (!options_.is_reuse_enabled) return AttachNewFile(entry);
  for (const proto::ImageDelta::Base& delta : entry.delta.bases()) {
    const auto base = FindEntry(entry.owner_uid, delta.generation_id());
    if (base != entries_.end()) return DeriveImage(entry, *base, delta);
  }
  for (Entry& base : entries_) {
    if (base.owner_uid != entry.owner_uid || base.is_replaced || base.is_unverified) continue;
    const auto delta = DeriveIndirectDelta(entry.image_id, entry.delta, base.image_id, base.delta);
    if (delta.has_value()) return DeriveImage(entry, base, *delta);
  }
  return AttachNewFile(entry);
}

void ImageCache::CountUse(Entry& entry) {
  for (Entry& other : entries_) {
    if (&other == &entry || other.affinity_key != entry.affinity_key) continue;
    entry.frequency = std::max(entry.frequency, other.frequency);
    other.frequency = std::min(other.frequency, MakeSingleUse());
  }
  entry.frequency.AddUse(Clock::now());
}

absl::Status ImageCache::AttachNewFile(Entry& entry) {
  if (entry.image->GetMappedExtents().GetPages().GetSize() > 0) {
    FF_ASSIGN_OR_RETURN(
        entry.file,
        BackingFile::Create(directory_.Get(), entry.image->GetRecord().GetBackingFileName()));
  }
  return entry.image->AttachFile(entry.file, HostImage::FileAccess::kWritable);
}

absl::Status ImageCache::DeriveImage(Entry& entry, Entry& base,
                                     const proto::ImageDelta::Base& delta) {
  HostImage& image = *entry.image;
  entry.parent_number = base.parent_number;
  entry.is_protected = base.is_protected;
  const std::vector<Entry*> sharers = ListFileSharers(base);
  // A base that is mostly not proved equal may still have the pages, and is kept as a source image.
  if (2 * image.CountInheritablePages(*base.image, delta) <=
      base.image->GetPresentPages().GetSize() - base.image->GetCopiedPages().GetSize()) {
    FF_RETURN_IF_ERROR(AttachNewFile(entry));
  } else if (!base.IsOpen() && std::ranges::none_of(sharers, &Entry::IsOpen)) {
    FF_RETURN_IF_ERROR(image.AttachFile(base.file, HostImage::FileAccess::kWritable));
    entry.file = std::move(base.file);
    for (Entry* sharer : sharers) {
      sharer->image->DetachFile();
      sharer->is_superseded = true;
    }
  } else if (IsFileWorthSharing(image, *base.image, delta)) {
    FF_RETURN_IF_ERROR(image.AttachFile(base.file, HostImage::FileAccess::kReadOnly));
    entry.file = base.file;
  } else {
    return AttachNewFile(entry);
  }
  if (entry.file != nullptr && (base.file == nullptr || base.file == entry.file)) {
    image.GetRecord().LinkBackingFile(base.image->GetRecord());
  }
  const bool has_all_equal_pages = image.InheritPages(*base.image, delta);
  base.is_superseded =
      has_all_equal_pages &&
      CountMemoryPages(*base.image).first == base.image->GetPresentPages().GetSize() &&
      (base.file == nullptr || base.file == entry.file);
  if (base.is_superseded && !base.IsOpen()) removed_images_.push_back(base.image);
  maintenance_thread_.RequestStep();
  counters_.inherited_pages += image.GetPresentPages().GetSize();
  return absl::OkStatus();
}

std::vector<std::weak_ptr<HostImage>> ImageCache::SelectSourceImages(
    const Entry& target_entry) const {
  // The few pages that a repeat fork lacks are new, and offers would only delay them.
  const HostImage& image = *target_entry.image;
  if (!options_.is_reuse_enabled ||
      IsNearlyAll(image.GetPresentPages().GetSize() * kPageSize, image.GetIndex().GetDataBytes())) {
    return {};
  }
  std::vector<std::weak_ptr<HostImage>> source_images;
  for (const bool needs_same_key : {true, false}) {
    for (const Entry& entry : entries_) {
      // Two images that lent to each other would take their locks in both orders.
      if (!entry.is_unverified && entry.owner_uid == target_entry.owner_uid &&
          (entry.affinity_key == target_entry.affinity_key) == needs_same_key &&
          source_images.size() < kMaxSourceImageCount && !DependsOnImage(entry, image)) {
        source_images.push_back(entry.image);
      }
    }
  }
  return source_images;
}

bool ImageCache::DependsOnImage(const Entry& entry, const HostImage& image) const {
  absl::flat_hash_set<const HostImage*> reached_images = {entry.image.get()};
  for (size_t count = 0; std::exchange(count, reached_images.size()) < reached_images.size();) {
    for (const Entry& other : entries_) {
      if (!reached_images.contains(other.image.get())) continue;
      for (const auto& source_image : other.source_images)
        reached_images.insert(source_image.lock().get());
    }
  }
  return reached_images.contains(&image);
}

std::vector<ImageCache::Entry*> ImageCache::ListFileSharers(const Entry& entry) {
  std::vector<Entry*> sharers;
  for (Entry& other : entries_) {
    if (&other != &entry && other.file != nullptr && other.file == entry.file) {
      sharers.push_back(&other);
    }
  }
  return sharers;
}

void ImageCache::CloseImage(const HostImage& image) {
  {
    const absl::MutexLock lock(&mutex_);
    const auto closed = std::ranges::find_if(
        entries_, [&](const Entry& entry) { return entry.image.get() == &image; });
    if (--closed->open_count > 0) return;
    closed->source_images.clear();
    // The decay during a long fork does not count.
    closed->frequency = std::max(closed->frequency, MakeSingleUse());
    entries_.splice(entries_.begin(), entries_, closed);
    for (Entry& entry : entries_) {
      entry.is_superseded |= !options_.is_reuse_enabled;
      entry.is_superseded |=
          entry.parent_number == closed->parent_number &&
          entry.sequence_number < closed->sequence_number &&
          IsNearlyAll(image.GetPresentPages().GetSize(), entry.image->GetPresentPages().GetSize());
      // The remainder of a source image whose memory has mostly gone to the closed image.
      entry.is_superseded |= entry.affinity_key == closed->affinity_key &&
                             entry.recycled_page_count > entry.image->GetPresentPages().GetSize();
    }
    RemoveObsoleteImages();
    EnforceLimits(MeasureUsage());
    if (entries_.empty()) return;
  }
  pressure_thread_.RequestStep();
  maintenance_thread_.RequestStep();
}

// Memory that a VM has just freed is still backed by its hypervisor. Writing to other free memory
// takes up to ten times as long as the copy.
bool ImageCache::PrepareBlock() {
  const absl::MutexLock lock(&mutex_);
  const uint64_t max_bytes = options_.memory_limit_bytes - reserved_bytes_;
  const bool is_full = MeasureUsage().total_bytes + options_.memory_limit_bytes / 8 > max_bytes;
  RecycleLentBlock(is_full ? kRetainedLentBlockCountWhenFull : kRetainedLentBlockCount, is_full);
  // EnforceLimits would evict blocks that have yet to be lent. It gets the same measurement as the
  // loop, because other threads allocate blocks meanwhile.
  Usage usage = MeasureUsage();
  while (usage.total_bytes > max_bytes &&
         RecycleLentBlock(/*retained_count=*/1, /*includes_protected=*/true)) {
    usage = MeasureUsage();
  }
  return EnforceLimits(usage);
}

bool ImageCache::RecycleLentBlock(size_t retained_count, bool includes_protected) {
  for (Entry& entry : entries_) {
    if (entry.IsOpen() || (entry.is_protected && !includes_protected) ||
        !ListFileSharers(entry).empty()) {
      continue;
    }
    const uint64_t page_count = entry.image->EvictLentBlock(retained_count);
    entry.recycled_page_count += page_count;
    counters_.recycled_pages += page_count;
    if (page_count > 0) return true;
  }
  return false;
}

void ImageCache::ReserveMemory(uint64_t total_bytes) {
  const absl::MutexLock lock(&mutex_);
  reserved_bytes_ = std::min(total_bytes, options_.memory_limit_bytes);
  EnforceLimits(MeasureUsage());
}

std::vector<ResidentImage> ImageCache::ListImages() const {
  std::vector<ResidentImage> images;
  const absl::MutexLock lock(&mutex_);
  for (const Entry& entry : entries_) {
    const auto [present_count, data_count] = CountMemoryPages(*entry.image);
    const uint64_t unverified_bytes =
        entry.is_unverified && entry.file != nullptr ? entry.file->GetAllocatedBytes() : 0;
    images.push_back({.owner_uid = entry.owner_uid,
                      .affinity_key = entry.affinity_key,
                      .image_id = entry.image_id,
                      .resident_bytes = std::clamp(unverified_bytes, present_count * kPageSize,
                                                   data_count * kPageSize),
                      .total_bytes = data_count * kPageSize,
                      .is_complete = present_count == data_count,
                      .is_in_use = entry.IsOpen() && !entry.is_unverified});
  }
  return images;
}

std::vector<std::string> ImageCache::ListStoredImageIds() const {
  std::vector<std::string> image_ids;
  const absl::MutexLock lock(&mutex_);
  for (const Entry& entry : entries_) {
    if (entry.is_stored) image_ids.push_back(entry.image_id);
  }
  return image_ids;
}

void ImageCache::RemoveImage(const std::string& image_id) {
  const absl::MutexLock lock(&mutex_);
  for (Entry& entry : entries_) entry.is_superseded |= entry.image_id == image_id;
  RemoveObsoleteImages();
}

uint64_t ImageCache::GetStoredBytes() const {
  const absl::MutexLock lock(&mutex_);
  return MeasureUsage().total_bytes;
}

uint64_t ImageCache::GetIdleBytes() const {
  const absl::MutexLock lock(&mutex_);
  return MeasureUsage().idle_bytes;
}

uint64_t ImageCache::GetOpenBytes() const {
  const absl::MutexLock lock(&mutex_);
  const Usage usage = MeasureUsage();
  return usage.total_bytes - usage.idle_bytes - usage.unverified_bytes;
}

uint64_t ImageCache::GetSpareBytes() const {
  const absl::MutexLock lock(&mutex_);
  const uint64_t unreserved_bytes = options_.memory_limit_bytes - reserved_bytes_;
  return unreserved_bytes - std::min(unreserved_bytes, MeasureUsage().total_bytes);
}

ImageCache::Usage ImageCache::MeasureUsage() const {
  Usage usage;
  absl::flat_hash_set<const BackingFile*> counted_files = {nullptr};
  for (const bool is_open : {true, false}) {
    for (const Entry& entry : entries_) {
      if (entry.IsOpen() != is_open) continue;
      uint64_t size_bytes = entry.image->GetCopiedPages().GetSize() * kPageSize;
      if (counted_files.insert(entry.file.get()).second) {
        size_bytes += entry.file->GetAllocatedBytes();
      }
      usage.total_bytes += size_bytes;
      if (!is_open) usage.idle_bytes += size_bytes;
      if (entry.is_unverified) usage.unverified_bytes += size_bytes;
    }
  }
  return usage;
}

bool ImageCache::EnforceLimits(const Usage& usage) {
  const uint64_t open_bytes = usage.total_bytes - usage.idle_bytes;
  const uint64_t unreserved_bytes = options_.memory_limit_bytes - reserved_bytes_;
  const uint64_t max_idle_bytes = std::min(
      options_.cache_limit_bytes, unreserved_bytes - std::min(unreserved_bytes, open_bytes));
  if (usage.idle_bytes > max_idle_bytes) EvictBytes(usage.idle_bytes - max_idle_bytes);
  return open_bytes <= unreserved_bytes;
}

void ImageCache::EvictBytes(uint64_t size_bytes) {
  const uint64_t initial_bytes = MeasureUsage().idle_bytes;
  const uint64_t target_bytes = initial_bytes - std::min(initial_bytes, size_bytes);
  while (MeasureUsage().idle_bytes > target_bytes) {
    Entry& entry = *std::ranges::min_element(entries_, {}, [](const Entry& candidate) {
      return std::pair(candidate.IsOpen(), candidate.frequency);
    });
    HostImage& image = *entry.image;
    // An image that shares its file can only be removed as a whole.
    PageIndex end = ListFileSharers(entry).empty() ? image.GetIndex().GetAllPages().page_count : 0;
    while (end > 0) {
      const PageRange block = GetAlignedRange(end - 1, kPagesPerHugePage);
      if (image.GetPresentPages().Count(block) > 0) {
        if (MeasureUsage().idle_bytes <= target_bytes) return;
        counters_.evicted_pages += image.EvictPages(block);
      }
      end = block.first_page;
    }
    counters_.evicted_pages += image.GetPresentPages().GetSize();
    entry.is_superseded = true;
    RemoveObsoleteImages();
  }
}

void ImageCache::RemoveObsoleteImages() {
  std::vector<Entry*> idle_entries;
  for (Entry& entry : entries_) {
    if (!entry.IsOpen() && !entry.is_superseded) idle_entries.push_back(&entry);
  }
  if (idle_entries.size() > kMaxIdleImageCount) {
    // The smallest of the older half, so that many small forks do not displace a large index.
    const auto older_entries = std::span(idle_entries).subspan(kMaxIdleImageCount / 2);
    std::ranges::min(older_entries, {}, [](const Entry* entry) {
      return entry->image->GetPresentPages().GetSize();
    })->is_superseded = true;
  }
  entries_.remove_if([](const Entry& entry) {
    if (entry.IsOpen() || (!entry.is_superseded && entry.image->GetPresentPages().GetSize() > 0)) {
      return false;
    }
    entry.image->GetRecord().Unlink();
    entry.image->DetachFile();  // A target image can still hold the image while the file changes.
    return true;
  });
}

uint64_t ImageCache::RelieveMemoryPressure() {
  const uint64_t available_bytes = options_.read_available_bytes();
  const uint64_t min_bytes = options_.memory_limit_bytes / 16;
  if (available_bytes >= min_bytes) return available_bytes;
  EvictBytes(min_bytes - available_bytes);
  return options_.read_available_bytes();
}

uint64_t ImageCache::MeasureObtainableBytes() {
  const absl::MutexLock lock(&mutex_);
  const uint64_t available_bytes = RelieveMemoryPressure();
  const Usage usage = MeasureUsage();
  return available_bytes + usage.idle_bytes + usage.unverified_bytes;
}

TimePoint ImageCache::MonitorMemory() {
  const absl::MutexLock lock(&mutex_);
  if (options_.read_available_bytes == nullptr || MeasureUsage().idle_bytes == 0) {
    return TimePoint::max();
  }
  const std::chrono::milliseconds interval(RelieveMemoryPressure() / kAllocatedBytesPerMillisecond);
  return Clock::now() + std::clamp<Duration>(interval, kMinPressureInterval, kMaxPressureInterval);
}

TimePoint ImageCache::MaintainImages() {
  std::vector<std::shared_ptr<HostImage>> removed_images;
  std::vector<std::weak_ptr<HostImage>> images;
  std::vector<std::shared_ptr<HostImage>> idle_images;
  {
    const absl::MutexLock lock(&mutex_);
    removed_images.swap(removed_images_);
    for (const Entry& entry : entries_) {
      images.push_back(entry.image);
      if (!entry.IsOpen()) idle_images.push_back(entry.image);
    }
  }
  removed_images.clear();
  for (const auto& weak_image : images) {
    if (const auto image = weak_image.lock()) image->RecordInheritedDigests();
  }
  for (const auto& image : idle_images) image->UpdateDigestIndex();
  return TimePoint::max();
}

}  // namespace flockfork
