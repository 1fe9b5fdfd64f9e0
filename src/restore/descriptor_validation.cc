#include "restore/descriptor_validation.h"

#include <absl/container/flat_hash_set.h>
#include <linux/filter.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/user.h>

#include <algorithm>
#include <climits>
#include <csignal>

#include "base/status.h"
#include "process/kernel_signals.h"
#include "process/limits.h"
#include "process/mounts.h"
#include "process/range_set.h"
#include "process/xsave_area.h"

// The text of the violated condition is the most exact message for a defect of the sender.
#define FF_REQUIRE(condition)                                                        \
  do {                                                                               \
    if (!(condition))                                                                \
      return absl::InvalidArgumentError("invalid descriptor: expected " #condition); \
  } while (false)

namespace flockfork {
namespace {

using proto::OpenFile;

constexpr int kMaxPid = 1 << 22;
constexpr int64_t kMaxClockNs = int64_t{1} << 61;
constexpr uint32_t kAllowedAdvice[] = {MADV_DONTFORK, MADV_DONTDUMP, MADV_HUGEPAGE, MADV_NOHUGEPAGE,
                                       MADV_WIPEONFORK};

bool IsPath(const std::string& path) {
  return path.size() < 2 * PATH_MAX && path.find('\0') == std::string::npos;
}

bool IsCovered(const RangeSet& set, AddressRange range) { return set.FindGaps(range).empty(); }

// Validates a list of items with address() and page_count(), and appends their ranges.
absl::Status CollectRanges(const auto& items, std::vector<AddressRange>& ranges) {
  uint64_t previous_end = 0;
  for (const auto& item : items) {
    FF_REQUIRE(item.address() % kPageSize == 0 && item.address() >= previous_end);
    FF_REQUIRE(item.address() < kUserAddressLimit && item.page_count() > 0);
    FF_REQUIRE(item.page_count() <= (kUserAddressLimit - item.address()) / kPageSize);
    previous_end =
        ranges.emplace_back(AddressRange{item.address(), item.page_count() * kPageSize}).GetEnd();
  }
  return absl::OkStatus();
}

// Validates a list of items with first_page() and page_count(), and returns their page indexes.
absl::StatusOr<RangeSet> CollectPages(const auto& runs, const proto::ImageLayout& layout) {
  std::vector<AddressRange> pages;
  uint64_t previous_end = 0;
  for (const auto& run : runs) {
    FF_REQUIRE(run.first_page() >= previous_end && run.first_page() < layout.page_count());
    FF_REQUIRE(run.page_count() > 0 && run.page_count() <= layout.page_count() - run.first_page());
    previous_end = pages.emplace_back(AddressRange{run.first_page(), run.page_count()}).GetEnd();
  }
  return RangeSet(std::move(pages));
}

absl::Status ValidateRuns(const auto& runs, const proto::ImageLayout& layout,
                          const RangeSet& extent_pages) {
  FF_ASSIGN_OR_RETURN(const RangeSet pages, CollectPages(runs, layout));
  FF_REQUIRE(pages.Subtract(extent_pages).GetRanges().empty());
  return absl::OkStatus();
}

// Returns the pages of the file extents.
absl::StatusOr<RangeSet> ValidateLayout(const proto::ImageLayout& layout) {
  FF_REQUIRE(layout.page_count() <= kMaxImagePageCount);
  FF_ASSIGN_OR_RETURN(const RangeSet memory_pages, CollectPages(layout.memory_extents(), layout));
  FF_ASSIGN_OR_RETURN(RangeSet file_pages, CollectPages(layout.file_extents(), layout));
  FF_REQUIRE(file_pages.Subtract(memory_pages).GetRanges() == file_pages.GetRanges());
  for (const proto::MemoryExtent& extent : layout.memory_extents()) {
    FF_REQUIRE((extent.address() / kPageSize - extent.first_page()) % kPagesPerHugePage == 0);
  }
  FF_RETURN_IF_ERROR(ValidateRuns(layout.zero_runs(), layout, memory_pages));
  FF_RETURN_IF_ERROR(ValidateRuns(layout.written_file_runs(), layout, memory_pages));
  FF_RETURN_IF_ERROR(CollectPages(layout.original_file_extents(), layout).status());
  const RangeSet other_pages = memory_pages.Unite(file_pages);
  for (uint64_t written_end = 0; const auto& extent : layout.original_file_extents()) {
    const uint64_t written_page = extent.written_first_page();
    FF_REQUIRE(written_page >= written_end && written_page < layout.page_count());
    FF_REQUIRE(IsCovered(memory_pages, {written_page, extent.page_count()}));
    FF_REQUIRE(extent.first_page() >= other_pages.GetRanges().back().GetEnd());
    written_end = written_page + extent.page_count();
  }
  FF_RETURN_IF_ERROR(ValidateRuns(layout.prefetch_runs(), layout, memory_pages));
  FF_RETURN_IF_ERROR(ValidateRuns(layout.resume_runs(), layout, memory_pages));
  FF_RETURN_IF_ERROR(ValidateRuns(layout.constant_startup_runs(), layout, memory_pages));
  FF_RETURN_IF_ERROR(ValidateRuns(layout.startup_runs(), layout, memory_pages.Unite(file_pages)));
  FF_RETURN_IF_ERROR(ValidateRuns(layout.standby_excluded_runs(), layout, file_pages));
  return file_pages;
}

absl::Status ValidateVdso(const proto::Vdso& vdso) {
  FF_REQUIRE(vdso.image().size() <= 64 * kPageSize && vdso.data_pages_size() <= 64);
  for (const std::string& page : vdso.data_pages()) FF_REQUIRE(page.size() <= kPageSize);
  FF_REQUIRE(vdso.functions_size() <= 64);
  for (const proto::Vdso::Function& function : vdso.functions()) {
    FF_REQUIRE(function.offset() + sizeof(uint64_t) <= vdso.image().size());
  }
  return absl::OkStatus();
}

absl::Status ValidateMappings(const proto::Descriptor& descriptor) {
  FF_REQUIRE(descriptor.mappings_size() <= 2 * kMaxMappingCount);
  FF_REQUIRE(descriptor.kernel_mappings_size() <= 8);
  std::vector<AddressRange> ranges;
  FF_RETURN_IF_ERROR(CollectRanges(descriptor.mappings(), ranges));
  std::vector<AddressRange> paged_ranges;
  for (size_t index = 0; const proto::Mapping& mapping : descriptor.mappings()) {
    FF_REQUIRE((mapping.protection() & ~(PROT_READ | PROT_WRITE | PROT_EXEC)) == 0);
    FF_REQUIRE(std::cmp_less_equal(mapping.advice_size(), std::size(kAllowedAdvice)));
    for (const uint32_t advice : mapping.advice()) {
      FF_REQUIRE(std::ranges::count(kAllowedAdvice, advice) == 1);
    }
    if (mapping.is_file_backed()) {
      FF_REQUIRE(!mapping.is_shared() && !mapping.has_memory_file_index());
    }
    if (mapping.has_memory_file_index()) {
      FF_REQUIRE(std::cmp_less(mapping.memory_file_index(), descriptor.memory_files_size()));
    } else {
      paged_ranges.push_back(ranges[index]);
    }
    ++index;
  }

  const RangeSet mapped(std::move(ranges));
  std::vector<AddressRange> guard_ranges;
  FF_RETURN_IF_ERROR(CollectRanges(descriptor.guard_regions(), guard_ranges));
  for (const AddressRange& range : guard_ranges) FF_REQUIRE(mapped.FindGaps(range).empty());
  std::vector<AddressRange> kernel_ranges;
  FF_RETURN_IF_ERROR(CollectRanges(descriptor.kernel_mappings(), kernel_ranges));
  for (const AddressRange& range : kernel_ranges) FF_REQUIRE(mapped.FindOverlaps(range).empty());

  const RangeSet paged_memory(std::move(paged_ranges));
  std::vector<AddressRange> extents;
  FF_RETURN_IF_ERROR(CollectRanges(descriptor.layout().memory_extents(), extents));
  for (const AddressRange& extent : extents) FF_REQUIRE(IsCovered(paged_memory, extent));
  return absl::OkStatus();
}

absl::Status ValidatePendingSignals(const auto& signals) {
  FF_REQUIRE(signals.size() <= kMaxPendingSignalCount);
  for (const std::string& signal : signals) FF_REQUIRE(signal.size() == sizeof(siginfo_t));
  return absl::OkStatus();
}

absl::Status ValidateCredentials(const proto::Credentials& credentials, uint32_t owner_uid) {
  FF_REQUIRE(credentials.user_ids_size() == 4 && credentials.group_ids_size() == 4);
  FF_REQUIRE(credentials.supplementary_groups_size() <= NGROUPS_MAX);
  // To setresuid(2), -1 means "unchanged", which would leave the clone with the daemon's ID.
  for (const uint32_t uid : credentials.user_ids()) {
    FF_REQUIRE(uid != UINT32_MAX && (uid == owner_uid || owner_uid == 0));
  }
  for (const uint32_t gid : credentials.group_ids()) FF_REQUIRE(gid != UINT32_MAX);
  return absl::OkStatus();
}

absl::Status ValidateThreads(const proto::Descriptor& descriptor) {
  FF_REQUIRE(descriptor.threads_size() <= kMaxThreadCount);
  FF_REQUIRE(
      descriptor.parent_pid() == 0 ||
      (descriptor.threads_size() > 0 && descriptor.threads(0).tid() == descriptor.calling_tid()));
  absl::flat_hash_set<int32_t> tids;
  for (const proto::Thread& thread : descriptor.threads()) {
    FF_REQUIRE(thread.tid() > 1 && thread.tid() < kMaxPid && tids.insert(thread.tid()).second);
    FF_REQUIRE(thread.registers().size() == sizeof(user_regs_struct));
    FF_REQUIRE(thread.extended_registers().legacy_area().size() == kLegacyXsaveAreaBytes);
    FF_RETURN_IF_ERROR(ValidatePendingSignals(thread.pending_signals()));
    FF_RETURN_IF_ERROR(ValidateCredentials(thread.credentials(), descriptor.uid()));
  }
  FF_REQUIRE(tids.contains(descriptor.calling_tid()));
  return absl::OkStatus();
}

absl::Status ValidateContents(const proto::FileContents& contents, const RangeSet& file_pages) {
  FF_REQUIRE(contents.first_page() <= kMaxImagePageCount);
  FF_REQUIRE(contents.size_bytes() <= kMaxImagePageCount * kPageSize);
  FF_REQUIRE(IsCovered(
      file_pages, {contents.first_page(), RoundUp(contents.size_bytes(), kPageSize) / kPageSize}));
  return absl::OkStatus();
}

absl::Status ValidateOpenFile(const OpenFile& file, const proto::Descriptor& descriptor,
                              const RangeSet& file_pages) {
  FF_REQUIRE(file.kind_case() != OpenFile::KIND_NOT_SET && file.numbers_size() > 0);
  FF_REQUIRE(OpenFile::Endpoint_IsValid(file.endpoint()));
  FF_REQUIRE(IsPath(file.host_path()) && IsPath(file.regular_file().path()));
  FF_REQUIRE(file.epoll_set().targets_size() <= kMaxFdCount);
  if (file.has_memory_file_index()) {
    FF_REQUIRE(std::cmp_less(file.memory_file_index(), descriptor.memory_files_size()));
  }
  if (file.has_channel_end()) {
    FF_REQUIRE(std::cmp_less(file.channel_end().channel_index(), descriptor.channels_size()));
    FF_REQUIRE(file.channel_end().end_index() < 2);
  }
  return ValidateContents(file.regular_file().contents(), file_pages);
}

absl::Status ValidateFiles(const proto::Descriptor& descriptor, const RangeSet& file_pages) {
  absl::flat_hash_set<uint32_t> fds;
  int connection_count = 0;
  for (const OpenFile& file : descriptor.open_files()) {
    FF_RETURN_IF_ERROR(ValidateOpenFile(file, descriptor, file_pages));
    for (const OpenFile::Number& number : file.numbers()) {
      FF_REQUIRE(number.fd() <= kMaxFdNumber && fds.insert(number.fd()).second);
    }
    if (file.endpoint() == OpenFile::FORK_CONNECTION) ++connection_count;
  }
  FF_REQUIRE(fds.size() <= kMaxFdCount + 1 && connection_count == 1);

  FF_REQUIRE(descriptor.channels_size() <= kMaxFdCount);
  for (const proto::Channel& channel : descriptor.channels()) {
    FF_REQUIRE(channel.unread_data_size() == 2 && channel.socket_type() <= SOCK_SEQPACKET);
  }
  FF_REQUIRE(descriptor.memory_files_size() <= kMaxFdCount + kMaxMappingCount);
  uint64_t memory_file_bytes = 0;
  for (const proto::FileContents& contents : descriptor.memory_files()) {
    FF_RETURN_IF_ERROR(ValidateContents(contents, file_pages));
    memory_file_bytes += contents.size_bytes();
  }
  FF_REQUIRE(memory_file_bytes <= kMaxMemoryFileBytes);
  return absl::OkStatus();
}

absl::Status ValidateMount(const proto::Mount& mount) {
  FF_REQUIRE(IsPath(mount.mount_point()) && mount.mount_point().starts_with('/'));
  FF_REQUIRE(IsPath(mount.host_path()));
  FF_REQUIRE(((mount.attributes() | mount.recursive_attributes()) & ~kMountRestrictions) == 0);
  const std::string& type = mount.file_system_type();
  FF_REQUIRE(type.empty() || type == "tmpfs" || type == "proc" || type == "devpts");
  FF_REQUIRE(mount.files().empty() == (type != "tmpfs"));
  return absl::OkStatus();
}

absl::Status ValidateConfinement(const proto::Descriptor& descriptor) {
  constexpr uint32_t kNamespaceFlags = CLONE_NEWNET | CLONE_NEWIPC | CLONE_NEWUTS | CLONE_NEWCGROUP;
  const proto::Confinement& confinement = descriptor.confinement();
  FF_REQUIRE((confinement.namespace_flags() & ~kNamespaceFlags) == 0);
  const auto& mounts = descriptor.mounts();
  FF_REQUIRE(!confinement.has_own_mounts() || (!mounts.empty() && mounts.size() <= kMaxMountCount));
  FF_REQUIRE(mounts.empty() || (mounts[0].mount_point() == "/" && !mounts[0].is_optional()));
  for (const proto::Mount& mount : mounts) FF_RETURN_IF_ERROR(ValidateMount(mount));
  for (const std::string& filter : confinement.seccomp_filters()) {
    FF_REQUIRE(filter.size() <= BPF_MAXINSNS * sizeof(sock_filter));
  }
  for (const proto::Thread& thread : descriptor.threads()) {
    for (const uint32_t index : thread.seccomp_filter_indexes()) {
      FF_REQUIRE(std::cmp_less(index, confinement.seccomp_filters_size()));
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateProcessState(const proto::Descriptor& descriptor) {
  for (const proto::SignalAction& action : descriptor.signal_actions()) {
    FF_REQUIRE(action.signal_number() <= kSignalCount);
  }
  int64_t previous_timer_id = -1;
  for (const proto::PosixTimer& timer : descriptor.posix_timers()) {
    FF_REQUIRE(timer.timer_id() > previous_timer_id && timer.timer_id() <= kMaxTimerId);
    previous_timer_id = timer.timer_id();
  }
  FF_REQUIRE(descriptor.interval_timers_size() <= kIntervalTimerCount);
  FF_REQUIRE(descriptor.resource_limits_size() <= 2 * RLIM_NLIMITS);
  FF_REQUIRE(IsPath(descriptor.working_directory()) && IsPath(descriptor.executable_path()));
  for (const int64_t clock_ns : {descriptor.monotonic_clock_ns(), descriptor.boot_clock_ns()}) {
    FF_REQUIRE(clock_ns >= 0 && clock_ns < kMaxClockNs);
  }
  return ValidatePendingSignals(descriptor.pending_signals());
}

}  // namespace

absl::Status ValidateDescriptor(const proto::Descriptor& descriptor) {
  if (descriptor.format_version() != kDescriptorFormatVersion) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the descriptor has format version %d and this host reads version %d; install the same "
        "release on all hosts",
        descriptor.format_version(), kDescriptorFormatVersion));
  }
  FF_REQUIRE(descriptor.ByteSizeLong() <= kMaxDescriptorBytes);
  FF_ASSIGN_OR_RETURN(const RangeSet file_pages, ValidateLayout(descriptor.layout()));
  FF_RETURN_IF_ERROR(ValidateMappings(descriptor));
  FF_RETURN_IF_ERROR(ValidateVdso(descriptor.vdso()));
  FF_RETURN_IF_ERROR(ValidateThreads(descriptor));
  FF_RETURN_IF_ERROR(ValidateFiles(descriptor, file_pages));
  FF_RETURN_IF_ERROR(ValidateConfinement(descriptor));
  return ValidateProcessState(descriptor);
}

}  // namespace flockfork
