#include "checkpoint/memory/mapping_capture.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "checkpoint/memory/page_map.h"
#include "checkpoint/refusal.h"
#include "memory/clone_userfaultfds.h"
#include "memory/image_mapping.h"
#include "process/file_identity.h"
#include "process/limits.h"
#include "process/remote_memory.h"

namespace flockfork {
namespace {

constexpr uint64_t kLargeMappingBytes = uint64_t{16} << 20;

std::string GetMapFilesName(const ProcMapping& mapping) {
  return absl::StrFormat("map_files/%x-%x", mapping.range.address, mapping.range.GetEnd());
}

// Whether mprotect(2) could make the shared `mapping` writable. The link has the file's access
// mode.
bool IsOpenForWriting(pid_t pid, const ProcMapping& mapping) {
  const std::string path = absl::StrCat("/proc/", pid, "/", GetMapFilesName(mapping));
  struct stat link {};
  return lstat(path.c_str(), &link) != 0 || (link.st_mode & S_IWUSR) != 0;
}

bool IsExcludedFromFork(const ProcMapping& mapping) { return mapping.HasFlag("dc"); }

// The kernel's tracing code is meaningless elsewhere, and each clone gets its own reference ring
// and fork barrier.
bool IsIgnored(const ProcMapping& mapping) {
  return mapping.name == "[uprobes]" || (mapping.protection == PROT_NONE &&
                                         (mapping.name == "anon_inode:[io_uring]" ||
                                          absl::StrContains(mapping.name, kForkBarrierFileName)));
}

// Such as the ring of an io_uring.
bool BelongsToKernel(const ProcMapping& mapping) {
  return mapping.name.starts_with("anon_inode:") || mapping.name.starts_with("/[aio]");
}

// Reading shared memory from its file is faster, and allocates no page for a hole.
bool IsReadFromFile(const GuestMapping& mapping) {
  return mapping.is_shared && mapping.file->IsMemoryObject() && !mapping.is_paged_by_flockfork &&
         !mapping.lower_layer_bytes.has_value();
}

// The memory of a paused guest. Offsets are addresses.
class GuestMemory : public ByteSource {
 public:
  GuestMemory(pid_t pid, UniqueFd memory_file) : pid_(pid), memory_file_(std::move(memory_file)) {}

  // The first read passes PROT_NONE, and the second waits for pages that a clone lacks.
  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    if (ReadAvailableBytes(memory_file_.Get(), offset, destination) == destination.size()) {
      return absl::OkStatus();
    }
    FF_ASSIGN_OR_RETURN(const size_t read_bytes, ReadMemoryUntilExit(pid_, offset, destination));
    if (read_bytes == destination.size()) return absl::OkStatus();
    return MakeRefusal(
        "%d bytes at address %#x must be copied and are unreadable; remove guard regions there, "
        "provide free huge pages for MAP_HUGETLB memory, and in a clone make shared and "
        "MADV_DONTFORK memory readable before ff_fork",
        destination.size(), offset);
  }

 private:
  pid_t pid_;
  UniqueFd memory_file_;
};

}  // namespace

AddressRange GuestMapping::GetBackedRange() const {
  if (file == nullptr) return range;
  if (lower_layer_bytes.has_value()) return {range.address, *lower_layer_bytes};
  const uint64_t file_end = RoundUp(file->GetSize(), kPageSize);
  return {range.address, std::min(range.size_bytes, file_end - std::min(file_end, file_offset))};
}

const GuestMapping* FindMapping(std::span<const GuestMapping> mappings, uint64_t address) {
  const auto mapping = std::ranges::upper_bound(
      mappings, address, {}, [](const GuestMapping& other) { return other.range.GetEnd(); });
  return mapping != mappings.end() && mapping->range.address <= address ? &*mapping : nullptr;
}

absl::flat_hash_set<const SourceFile*> FindProgramFiles(std::span<const GuestMapping> mappings) {
  absl::flat_hash_set<const SourceFile*> program_files;
  for (const GuestMapping& mapping : mappings) {
    if ((mapping.protection & PROT_EXEC) != 0) program_files.insert(mapping.file.get());
  }
  return program_files;
}

absl::StatusOr<std::shared_ptr<SourceFile>> MappingCapture::OpenMappedFile(
    const ProcMapping& mapping) {
  if (!mapping.IsFileBacked() || (mapping.name == kImageMappingName && !mapping.is_shared)) {
    return nullptr;
  }
  std::shared_ptr<SourceFile>& file =
      files_[absl::StrCat(mapping.device, " ", mapping.inode, " ", mapping.name)];
  if (file != nullptr && (file->HasHiddenAttributes() ||
                          file->CheckUnchanged(SourceFile::AttributeCache::kUse).ok())) {
    return file;
  }

  FF_ASSIGN_OR_RETURN(const UniqueFd path_fd, OpenProcFile(pid_, GetMapFilesName(mapping), O_PATH));
  struct stat status {};
  if (!ReadFileStatus(path_fd.Get(), status))
    return MakeErrnoError("fstat of %s failed", mapping.name);
  if (mapping.name == "/dev/zero" && !mapping.is_shared) return nullptr;
  if (!S_ISREG(status.st_mode) || BelongsToKernel(mapping)) {
    return MakeRefusal("%s belongs to a device or to the kernel; unmap it before ff_fork",
                       mapping.Describe());
  }
  FF_ASSIGN_OR_RETURN(auto opened_file, SourceFile::Open(path_fd.Get(), mapping.name));
  // While the guest runs, the address may have been reused for another file.
  if (status.st_ino == mapping.inode || opened_file->HasHiddenAttributes()) file = opened_file;
  return opened_file;
}

void MappingCapture::OpenMappedFiles() {
  const auto mappings = ReadMappings(pid_, "maps");
  if (!mappings.ok()) return;
  for (const ProcMapping& mapping : *mappings) {
    MayMapLowerLayer(mapping, OpenMappedFile(mapping).value_or(nullptr));
  }
}

// A later mapping of an unchanged file is of the same layer, so a negative result stays valid.
bool MappingCapture::MayMapLowerLayer(const ProcMapping& mapping,
                                      const std::shared_ptr<SourceFile>& file) {
  if (file == nullptr || !file->IsOnOverlay() ||
      current_overlay_mappings_.contains({file, mapping.range.address})) {
    return false;
  }
  if (!SharesPagesWithFile(pid_, mapping, file->GetFd())) return true;
  current_overlay_mappings_.emplace(file, mapping.range.address);
  return false;
}

absl::Status MappingCapture::ListMappings(bool reads_flags, uint64_t marker_address) {
  FF_ASSIGN_OR_RETURN(auto listed_mappings, ReadMappings(pid_, reads_flags ? "smaps" : "maps"));
  if (listed_mappings.size() > kMaxMappingCount) {
    return MakeRefusal("the process has %d mappings, and the limit is %d", listed_mappings.size(),
                       kMaxMappingCount);
  }
  std::erase_if(listed_mappings, [&](const ProcMapping& mapping) {
    return IsIgnored(mapping) || (detaches_shared_state_ && BelongsToKernel(mapping)) ||
           mapping.range == AddressRange{marker_address, kPageSize};
  });
  for (ProcMapping& listed_mapping : listed_mappings) {
    GuestMapping& mapping = mappings_.emplace_back(GuestMapping{std::move(listed_mapping)});
    if (mapping.range.GetEnd() > kUserAddressLimit) {
      return MakeRefusal("%s lies above the 47-bit address space", mapping.Describe());
    }
    FF_ASSIGN_OR_RETURN(mapping.file, OpenMappedFile(mapping));
    if (MayMapLowerLayer(mapping, mapping.file) ||
        (mapping.file != nullptr && mapping.file->HasHiddenAttributes())) {
      FF_ASSIGN_OR_RETURN(mapping.lower_layer_bytes, MeasureAccessibleBytes(pid_, mapping.range));
    }
    if (!mapping.is_shared) continue;
    // A semaphore holds no output, and a clone must be able to lock its copy.
    if (detaches_shared_state_ && !mapping.name.starts_with("/dev/shm/sem.")) {
      mapping.protection &= ~PROT_WRITE;
    }
    if (mapping.file->IsMemoryObject()) {
      mapping.is_writable_object = IsOpenForWriting(pid_, mapping);
    } else if ((mapping.protection & PROT_WRITE) != 0) {
      return MakeRefusal(
          "%s is shared and writable, so clones would lose their output or overwrite each "
          "other's; use MAP_PRIVATE or unmap it before ff_fork",
          mapping.Describe());
    }
  }
  return absl::OkStatus();
}

absl::Status MappingCapture::CheckPagers(const RegistrationProbes& probes,
                                         const UniqueFd& clone_userfaultfd) {
  std::vector<AddressRange> candidates;
  for (GuestMapping& mapping : mappings_) {
    if (!probes.guest.MayBeRegistered(mapping.range)) continue;
    mapping.is_paged_by_flockfork = IsPagedByFlockfork(mapping, clone_userfaultfd);
    if (!mapping.is_paged_by_flockfork) candidates.push_back(mapping.range);
  }
  FF_RETURN_IF_ERROR(CheckNoExternalPager(pid_, candidates));
  if (!probes.parent.has_value()) return absl::OkStatus();
  const RegistrationProbe& parent_probe = *probes.parent;
  candidates.clear();
  for (const GuestMapping& mapping : mappings_) {
    if (!mapping.is_paged_by_flockfork && parent_probe.MayBeRegistered(mapping.range)) {
      candidates.push_back(mapping.range);
    }
  }
  return CheckNoExternalPager(parent_pid_, candidates);
}

void MappingCapture::AddSharedMappings(const RangeSet& scratch_ranges,
                                       MemoryFileTable& memory_files) const {
  for (const GuestMapping& mapping : mappings_) {
    // The file of a clone's paged mapping has holes for unfetched pages, so it cannot be read.
    if (!mapping.is_shared || mapping.is_paged_by_flockfork) continue;
    memory_files.AddSharedMapping(mapping.file, mapping, mapping.is_writable_object,
                                  scratch_ranges);
  }
}

bool MappingCapture::CanChangeUnnoticed(const GuestMapping& mapping) const {
  return mapping.file != nullptr && (mapping.is_writable_object || mapping.file->IsVolatile() ||
                                     (mapping.file->IsRemote() && !trusts_file_timestamps_));
}

absl::StatusOr<std::vector<AddressRange>> MappingCapture::FindRangesToCopy(
    const GuestMapping& mapping, const RangeSet& unfetched_ranges) const {
  const AddressRange range = mapping.GetBackedRange();
  if (mapping.file == nullptr) {
    FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(pid_));
    FF_ASSIGN_OR_RETURN(auto populated_ranges, page_map.FindPopulatedRanges(range));
    return RangeSet(std::move(populated_ranges)).Unite(unfetched_ranges).FindOverlaps(range);
  }
  if (!IsReadFromFile(mapping)) return std::vector{range};
  std::vector<AddressRange> ranges =
      mapping.file->FindDataRanges({mapping.file_offset, range.size_bytes});
  for (AddressRange& part : ranges) part.address += range.address - mapping.file_offset;
  return ranges;
}

absl::Status MappingCapture::CopyMapping(GuestMapping& mapping, const RangeSet& unfetched_ranges,
                                         PauseCopier& copier) const {
  const AddressRange range = mapping.GetBackedRange();
  if (range.size_bytes == 0) return absl::OkStatus();

  FF_ASSIGN_OR_RETURN(UniqueFd memory_file, OpenProcFile(pid_, "mem", O_RDONLY));
  std::shared_ptr<ByteSource> source = mapping.file;
  if (!IsReadFromFile(mapping))
    source = std::make_shared<GuestMemory>(pid_, std::move(memory_file));
  const uint64_t source_offset = IsReadFromFile(mapping) ? mapping.file_offset : range.address;
  FF_ASSIGN_OR_RETURN(mapping.copy, CopiedBytes::Allocate(range.size_bytes));
  const auto copy_new_ranges = [=, this, &mapping, &unfetched_ranges, &copier]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(auto ranges, FindRangesToCopy(mapping, unfetched_ranges));
    const RangeSet old_ranges(mapping.copied_ranges);
    const RangeSet new_ranges = RangeSet(std::move(ranges)).Subtract(old_ranges);
    mapping.copied_ranges = old_ranges.Unite(new_ranges).GetRanges();
    for (const AddressRange& part : new_ranges.GetRanges()) {
      FF_RETURN_IF_ERROR(copier.GetBudget().Charge(part.size_bytes, mapping.Describe()));
      const AddressRange offsets{part.address - range.address, part.size_bytes};
      FF_RETURN_IF_ERROR(copier.CopyPart(
          {mapping.copy, offsets, source, source_offset + offsets.address, mapping.Describe()}));
    }
    return absl::OkStatus();
  };
  if (mapping.file != nullptr && IsReadFromFile(mapping)) copier.WatchHoles(copy_new_ranges);
  return copy_new_ranges();
}

absl::Status MappingCapture::CopyUnfrozenMemory(const MemoryFileTable& memory_files,
                                                const RangeSet& unfetched_ranges,
                                                PauseCopier& copier) {
  for (GuestMapping& mapping : mappings_) {
    if (mapping.is_shared) mapping.memory_file_index = memory_files.FindIndex(*mapping.file);
    if (mapping.memory_file_index.has_value() || mapping.IsKernelMapping() ||
        mapping.IsWipedOnFork()) {
      continue;
    }
    if (IsExcludedFromFork(mapping) && !mapping.is_shared) {
      FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(pid_));
      FF_ASSIGN_OR_RETURN(auto ranges,
                          page_map.FindPopulatedRanges(mapping.range, PageFilter::kAnonymous));
      mapping.anonymous_ranges.emplace(std::move(ranges));
    }
    if (CanChangeUnnoticed(mapping) || IsExcludedFromFork(mapping)) {
      FF_RETURN_IF_ERROR(CopyMapping(mapping, unfetched_ranges, copier));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> MappingCapture::AdoptSnapshotFlags(SnapshotProcess& snapshot,
                                                        TimePoint deadline) {
  std::vector<AddressRange> large_ranges;
  for (const GuestMapping& mapping : mappings_) {
    // The probe executes the agent's code.
    if (mapping.range.size_bytes >= kLargeMappingBytes && (mapping.protection & PROT_EXEC) == 0) {
      large_ranges.push_back(mapping.range);
    }
  }
  FF_ASSIGN_OR_RETURN(const auto snapshot_mappings,
                      snapshot.ReadMappingFlags(large_ranges, deadline));
  for (GuestMapping& mapping : mappings_) {
    const auto match =
        std::ranges::upper_bound(snapshot_mappings, mapping.range.address, {},
                                 [](const ProcMapping& other) { return other.range.GetEnd(); });
    const bool is_present =
        match != snapshot_mappings.end() && match->range.address <= mapping.range.address;
    if (!is_present || IsExcludedFromFork(*match)) {
      if (!IsExcludedFromFork(mapping)) return false;
    } else {
      mapping.flags = match->flags;
      mapping.has_protection_key = match->has_protection_key;
    }
    if (mapping.has_protection_key && mapping.protection != PROT_EXEC) {
      return MakeRefusal("%s has a protection key", mapping.Describe());
    }
  }
  return true;
}

}  // namespace flockfork
