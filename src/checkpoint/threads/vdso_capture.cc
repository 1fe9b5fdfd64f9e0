#include "checkpoint/threads/vdso_capture.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>

#include "base/status.h"
#include "base/time.h"
#include "process/vdso.h"

namespace flockfork {
namespace {

using PageWords = std::array<uint64_t, kPageSize / sizeof(uint64_t)>;

// VDSO_CLOCKMODE_NONE, TSC, PVCLOCK and HVCLOCK.
constexpr uint64_t kClockModeCount = 4;

// A load from a data page that the kernel does not use would raise SIGBUS.
bool IsReadable(uint64_t address) {
  // The zeros at the page's end are an empty path.
  return access(reinterpret_cast<const char*>(address + kPageSize - 1), F_OK) == 0 ||
         errno != EFAULT;
}

PageWords ReadPage(uint64_t address) {
  PageWords words;
  std::copy_n(reinterpret_cast<const volatile uint64_t*>(address), words.size(), words.begin());
  return words;
}

// Each clock's data starts with a 32-bit sequence count and a 32-bit clock mode. Zeros there make a
// call in progress repeat its read, and then use the system call. Nullopt: the layout is unknown.
std::optional<PageWords> ReadClockPage(uint64_t address) {
  for (const TimePoint deadline = Clock::now() + 1s;;) {
    const bool is_last_attempt = Clock::now() > deadline;  // Waits for an update in progress.
    PageWords words = ReadPage(address);
    const auto* first = std::ranges::find_if(words, [](uint64_t word) { return word != 0; });
    const uint64_t count_and_mode = first == words.end() ? 0 : *first;
    if (count_and_mode >> 32 >= kClockModeCount) return std::nullopt;
    if (count_and_mode % 2 == 0 && words == ReadPage(address)) {
      std::ranges::replace(words, count_and_mode, 0);
      return words;
    }
    if (is_last_attempt) return std::nullopt;
  }
}

}  // namespace

proto::Vdso DescribeVdso() {
  const std::string_view image = GetVdsoImage();
  if (image.empty()) return {};
  proto::Vdso vdso;
  for (uint64_t address = GetKernelMappings().front().range.address;
       address < reinterpret_cast<uint64_t>(image.data()); address += kPageSize) {
    std::optional words = PageWords{};
    if (IsReadable(address))
      words = vdso.data_pages().empty() ? ReadClockPage(address) : ReadPage(address);
    if (!words.has_value()) return {};
    const std::string_view bytes(reinterpret_cast<const char*>(words->data()), kPageSize);
    vdso.add_data_pages(bytes.data(), bytes.find_last_not_of('\0') + 1);
  }
  vdso.set_image(
      absl::StrReplaceAll({image.data(), image.size()}, {{kRdtscpVariant, kLfenceVariant}}));
  for (const auto& [name, offset] : ListVdsoFunctions()) {
    proto::Vdso::Function& function = *vdso.add_functions();
    function.set_name(name);
    function.set_offset(offset);
  }
  return vdso;
}

absl::Status AddTimeNamespaceData(SnapshotProcess& snapshot, TimePoint deadline,
                                  proto::Descriptor& descriptor) {
  const std::string path = absl::StrCat("/proc/", snapshot.GetPid(), "/ns/time");
  if (std::error_code error; ListInterruptedVdsoOffsets(descriptor).empty() ||
                             std::filesystem::equivalent("/proc/self/ns/time", path, error)) {
    return absl::OkStatus();
  }
  // In a time namespace, the offsets replace the clock page, which moves to an unused address.
  auto& pages = *descriptor.mutable_vdso()->mutable_data_pages();
  const uint64_t first_address = FindVdsoAddress(descriptor) - pages.size() * kPageSize;
  std::string clock_page;
  int moved_count = 0;
  for (int index = 0; index < pages.size(); ++index) {
    if (!clock_page.empty() && !pages[index].empty()) continue;
    FF_ASSIGN_OR_RETURN(std::string page,
                        snapshot.ReadKernelPage(first_address + index * kPageSize, deadline));
    page.resize(page.find_last_not_of('\0') + 1);
    if (!pages[index].empty()) {
      clock_page = std::exchange(pages[index], page);
    } else if (!page.empty()) {
      pages[index] = clock_page;
      ++moved_count;
    }
  }
  if (moved_count != 1 || !HasTimeNamespaceData(descriptor.vdso())) descriptor.clear_vdso();
  return absl::OkStatus();
}

}  // namespace flockfork
