#include "cluster/launch/retained_images.h"

#include <sys/stat.h>

#include "cluster/launch/monitored_page_source.h"
#include "cluster/placement/parent_history.h"
#include "process/kernel_time.h"
#include "process/mount_table.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kExitCheckInterval = 100ms;

// Describes the parts of `descriptor` that can change while process `pid` does not run.
std::string DescribeExternalState(pid_t pid, const proto::Descriptor& descriptor) {
  std::string text = ReadProcLink(pid, "cwd").value_or("");
  const MountTable table(ReadProcFile(pid, "mountinfo").value_or(""));
  for (const auto& [path, mount] : table.GetMounts()) {
    if (!IsSystemPath(path)) {
      absl::StrAppend(&text, "\n", path, " ", mount.device, " ", mount.root, " ", mount.attributes);
    }
  }
  for (const proto::OpenFile& file : descriptor.open_files()) {
    if (!file.has_regular_file()) continue;
    struct stat status {};
    stat(GetProcPath(pid, absl::StrCat("fd/", file.numbers(0).fd())).c_str(), &status);
    absl::StrAppend(&text, "\n", status.st_size, " ", ToNanoseconds(status.st_ctim));
  }
  return text;
}

}  // namespace

struct RetainedImages::Entry {
  bool BelongsTo(const GuestProcess& process) const {
    return process.uid == guest.uid && process.IsSameProcess(guest);
  }

  GuestProcess guest;
  std::string capture_id;
  std::string external_state;
  std::shared_ptr<MonitoredPageSource> pages;
  SharedCapturedImage image;
};

RetainedImages::RetainedImages(ParentHistory& history)
    : history_(history), thread_("ff-retained", [this] { return RemoveExitedGuests(); }) {}

RetainedImages::~RetainedImages() = default;

SharedCapturedImage RetainedImages::AddImage(const GuestProcess& guest,
                                             const std::string& capture_id,
                                             const CapturedImage& image) {
  const auto pages = std::make_shared<MonitoredPageSource>(image.pages);
  auto retained = std::make_shared<CapturedImage>(image);
  retained->pages = pages;
  const auto entry = std::make_shared<Entry>(Entry{
      guest, capture_id, DescribeExternalState(guest.pid, *image.descriptor), pages, retained});
  RemoveEntries([&](const SharedEntry& earlier) { return earlier->guest.IsSameProcess(guest); });
  const absl::MutexLock lock(&mutex_);
  entries_.push_front(entry);
  thread_.RequestStep();
  return retained;
}

SharedCapturedImage RetainedImages::FindCurrentImage(const GuestProcess& guest) const {
  const SharedEntry entry = FindEntry([&](const auto& other) { return other->BelongsTo(guest); });
  const bool is_current =
      entry != nullptr && !entry->image->is_source_lost() && entry->pages->GetDataLoss().ok() &&
      entry->external_state == DescribeExternalState(guest.pid, *entry->image->descriptor);
  return is_current ? entry->image : nullptr;
}

SharedCapturedImage RetainedImages::TakeCapture(uid_t owner_uid, const std::string& capture_id) {
  const SharedEntry entry = FindEntry([&](const SharedEntry& other) {
    return other->guest.uid == owner_uid && other->capture_id == capture_id;
  });
  if (entry == nullptr) return nullptr;
  RemoveEntries([&](const SharedEntry& other) { return other == entry; });
  history_.RemoveParent(entry->guest);
  return entry->image;
}

RetainedImages::SharedEntry RetainedImages::FindEntry(
    const std::function<bool(const SharedEntry&)>& matches) const {
  const absl::MutexLock lock(&mutex_);
  const auto entry = std::ranges::find_if(entries_, matches);
  return entry != entries_.end() ? *entry : nullptr;
}

void RetainedImages::RemoveEntries(const std::function<bool(const SharedEntry&)>& matches) {
  std::list<SharedEntry> previous_entries;  // Closing an image's files can block.
  const absl::MutexLock lock(&mutex_);
  previous_entries = entries_;
  entries_.remove_if(matches);
}

TimePoint RetainedImages::RemoveExitedGuests() {
  RemoveEntries([](const SharedEntry& entry) { return !entry->guest.CheckIsRunning().ok(); });
  const absl::MutexLock lock(&mutex_);
  return entries_.empty() ? TimePoint::max() : Clock::now() + kExitCheckInterval;
}

}  // namespace flockfork
