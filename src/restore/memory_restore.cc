#include "restore/memory_restore.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "memory/paged_shared_memory.h"
#include "memory/userfaultfd_requests.h"
#include "process/guard_advice.h"
#include "process/limits.h"
#include "process/range_set.h"
#include "process/vdso.h"
#include "restore/collapse_filter.h"
#include "restore/image_restore.h"
#include "restore/init_protocol.h"
#include "restore/sealed_pages.h"

namespace flockfork {
namespace {

void AddMoveCall(AddressRange range, uint64_t new_address, SyscallProgram& program) {
  program.AddCall("mremap of the vDSO", SYS_mremap, range.address, range.size_bytes,
                  range.size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, new_address);
}

// A signal frame on a suspended coroutine's stack can return to the second instruction of the
// parent's time stamp read. Only "lfence; rdtsc" then has a valid result, so the clone gets that
// variant in a private copy of the page. A kernel that forbids the write keeps its own variant.
void ReplaceRdtscpInVdso(const Restorer& restorer) {
  const auto& mappings = restorer.GetInitialMappings();
  const auto vdso = std::ranges::find(mappings, "[vdso]", &ProcMapping::name);
  const std::string_view image = GetVdsoImage();
  if (vdso == mappings.end()) return;
  for (size_t offset = 0; (offset = image.find(kRdtscpVariant, offset)) != std::string_view::npos;
       ++offset) {
    void* word = nullptr;
    std::memcpy(&word, &image[offset], sizeof word);
    std::ranges::copy(std::string_view(kLfenceVariant), reinterpret_cast<char*>(&word));
    const Tracee& leader = restorer.GetThreads().front();
    leader.CallPtrace(PTRACE_POKETEXT, vdso->range.address + offset, word).IgnoreError();
  }
}

// The C library holds pointers into the vDSO, so it moves to the parent's address. It gets there by
// way of the staging area, since its present and future ranges may overlap.
absl::Status ClearAddressSpace(const proto::Descriptor& descriptor, Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  std::vector<std::pair<AddressRange, uint64_t>> final_moves;
  uint64_t staging_address = restorer.GetStagingArea().address;
  for (const proto::KernelMapping& target : descriptor.kernel_mappings()) {
    const auto& mappings = restorer.GetInitialMappings();
    const auto source = std::ranges::find(mappings, target.name(), &ProcMapping::name);
    if (source == mappings.end() || !source->IsKernelMapping() ||
        source->range.size_bytes != target.page_count() * kPageSize) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "this kernel has no mapping %s of %d pages", target.name(), target.page_count()));
    }
    AddMoveCall(source->range, staging_address, program);
    final_moves.push_back({{staging_address, source->range.size_bytes}, target.address()});
    staging_address += source->range.size_bytes;
  }
  for (const AddressRange& range :
       RangeSet({restorer.GetRegion()}).FindGaps({0, kUserAddressLimit})) {
    program.AddCall("munmap", SYS_munmap, range.address, range.size_bytes);
  }
  for (const auto& [range, address] : final_moves) AddMoveCall(range, address, program);
  return absl::OkStatus();
}

// A hole in the file is an unfetched page, so nothing else may create or fill one. The seal makes
// MADV_REMOVE fail, which userfaultfd reports like MADV_DONTNEED, and the advice keeps khugepaged
// out. See journal/shared-memory.md.
void AddPagedSharedMapping(proto::Mapping mapping, Restorer& restorer, FdTable& fd_table) {
  // The guest can override the advice, but not the offset.
  mapping.set_file_offset(GetPagedSharedFileOffset(mapping.address()));
  const uint64_t size_bytes = mapping.page_count() * kPageSize;
  SyscallProgram& program = restorer.GetProgram();
  program.AddCall("memfd_create", SYS_memfd_create, restorer.PushString("flockfork"),
                  MFD_ALLOW_SEALING);
  const int fd = fd_table.AllocateNumber();
  program.AddCall("ftruncate", SYS_ftruncate, fd, mapping.file_offset() + size_bytes);
  AddMappingCalls(mapping, fd, program);
  program.AddOptionalCall(SYS_madvise, mapping.address(), size_bytes, MADV_NOHUGEPAGE);
  program.AddCall("F_ADD_SEALS", SYS_fcntl, fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  fd_table.CloseNumber(fd);
}

// Without UFFD_USER_MODE_ONLY, so that system calls wait for missing pages too. The clone's
// descriptor is closed before it runs, or it would bypass vm.unprivileged_userfaultfd.
int AddUserfaultfdCall(Restorer& restorer, FdTable& fd_table) {
  restorer.GetProgram().AddCall("userfaultfd", SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK);
  return fd_table.AllocateNumber();
}

absl::StatusOr<UniqueFd> TakeUserfaultfd(int number, uint64_t features, FdTable& fd_table) {
  FF_ASSIGN_OR_RETURN(UniqueFd userfaultfd, fd_table.TakeFile(number));
  if (EnableUserfaultfd(userfaultfd.Get(), features)) return userfaultfd;
  return MakeErrnoError("UFFDIO_API failed; flockforkd needs CAP_SYS_PTRACE");
}

absl::Status RegisterRange(const UniqueFd& userfaultfd, AddressRange range,
                           uint64_t mode = UFFDIO_REGISTER_MODE_MISSING) {
  if (RegisterWithUserfaultfd(userfaultfd.Get(), range, mode)) return absl::OkStatus();
  return MakeErrnoError("UFFDIO_REGISTER(address=%#x, size_bytes=%d) failed", range.address,
                        range.size_bytes);
}

// A file mapping is registered as a whole, so that none of its pages reads zeros by default. In
// `image_ranges`, the pages that the image file has must fault too: they may not have arrived, or
// may have been discarded.
absl::Status RegisterMemory(const UniqueFd& userfaultfd, const proto::Descriptor& descriptor,
                            const RangeSet& image_ranges) {
  std::vector<AddressRange> file_mappings;
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    if (mapping.is_file_backed()) {
      file_mappings.push_back({mapping.address(), mapping.page_count() * kPageSize});
    }
  }
  std::vector<AddressRange> extents;
  for (const proto::MemoryExtent& extent : descriptor.layout().memory_extents()) {
    extents.push_back({extent.address(), extent.page_count() * kPageSize});
    if (extent.shared_file_offset() != 0) file_mappings.push_back(extents.back());
  }
  const RangeSet file_ranges(std::move(file_mappings));
  const RangeSet other_ranges = RangeSet(std::move(extents)).Subtract(file_ranges);
  const auto register_ranges = [&](const RangeSet& ranges, uint64_t mode) -> absl::Status {
    for (const AddressRange& range : ranges.GetRanges()) {
      for (const AddressRange& part : image_ranges.FindGaps(range)) {
        FF_RETURN_IF_ERROR(RegisterRange(userfaultfd, part, mode));
      }
      for (const AddressRange& part : image_ranges.FindOverlaps(range)) {
        FF_RETURN_IF_ERROR(RegisterRange(userfaultfd, part, mode | UFFDIO_REGISTER_MODE_MINOR));
      }
    }
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(register_ranges(file_ranges, kFileMappingRegisterMode));
  return register_ranges(other_ranges, UFFDIO_REGISTER_MODE_MISSING);
}

absl::StatusOr<CloneUserfaultfds> CreateCloneUserfaultfds(Restorer& restorer, FdTable& fd_table) {
  const int memory_number = AddUserfaultfdCall(restorer, fd_table);
  const int barrier_number = AddUserfaultfdCall(restorer, fd_table);
  restorer.GetProgram().AddCall("memfd_create", SYS_memfd_create,
                                restorer.PushString(kForkBarrierFileName), 0);
  const int number = fd_table.AllocateNumber();
  FF_ASSIGN_OR_RETURN(const uint64_t address, MapForkBarrier(number, restorer));
  fd_table.CloseNumber(number);
  CloneUserfaultfds fds;
  FF_ASSIGN_OR_RETURN(fds.memory,
                      TakeUserfaultfd(memory_number, CloneUserfaultfds::kMemoryFeatures, fd_table));
  FF_ASSIGN_OR_RETURN(fds.fork_barrier,
                      TakeUserfaultfd(barrier_number, UFFD_FEATURE_EVENT_FORK, fd_table));
  FF_RETURN_IF_ERROR(RegisterRange(fds.memory, {address, kPageSize}));
  FF_RETURN_IF_ERROR(RegisterRange(fds.fork_barrier, {address + kPageSize, kPageSize}));
  // The clone inherits the ring, because one cannot be sent through a socket.
  FF_ASSIGN_OR_RETURN(fds.reference_ring, fd_table.TakeFile(init_protocol::kReferenceRingFd));
  return fds;
}

}  // namespace

void AddMappingCalls(const proto::Mapping& mapping, int fd, SyscallProgram& program) {
  const uint64_t size_bytes = mapping.page_count() * kPageSize;
  const int flags = (fd >= 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS) | MAP_NORESERVE |
                    MAP_FIXED_NOREPLACE | (mapping.grows_down() ? MAP_GROWSDOWN : 0);
  program.AddCall("mmap", SYS_mmap, mapping.address(), size_bytes, mapping.protection(), flags, fd,
                  mapping.file_offset());
  for (const uint32_t advice : mapping.advice()) {
    // The huge page advice fails on a kernel without transparent huge pages.
    program.AddOptionalCall(SYS_madvise, mapping.address(), size_bytes, advice);
  }
}

absl::StatusOr<CloneUserfaultfds> RestoreMemory(const proto::Descriptor& descriptor,
                                                const ImageMapping& image, Restorer& restorer,
                                                FdTable& fd_table) {
  ReplaceRdtscpInVdso(restorer);
  FF_RETURN_IF_ERROR(ClearAddressSpace(descriptor, restorer));
  if (!HasMseal()) FF_RETURN_IF_ERROR(MapReferenceRing(descriptor, restorer));
  SyscallProgram& program = restorer.GetProgram();
  // Memory files are mapped later. Anonymous memory keeps their addresses occupied while the kernel
  // chooses one for the ring, which cannot be mapped at a fixed address.
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    if (mapping.is_shared() && !mapping.has_memory_file_index()) {
      AddPagedSharedMapping(mapping, restorer, fd_table);
    } else {
      AddMappingCalls(mapping, -1, program);
    }
  }
  FF_RETURN_IF_ERROR(MapHostImage(descriptor, image, restorer, fd_table));
  if (HasMseal()) FF_RETURN_IF_ERROR(MapReferenceRing(descriptor, restorer));
  FF_ASSIGN_OR_RETURN(CloneUserfaultfds fds, CreateCloneUserfaultfds(restorer, fd_table));
  if (NeedsCollapseFilter(image)) AddCollapseFilter(image, restorer);
  fds.populated_ranges = image.complete_ranges;
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    if (!mapping.has_memory_file_index()) continue;
    program.AddCall("munmap", SYS_munmap, mapping.address(), mapping.page_count() * kPageSize);
  }
  FF_RETURN_IF_ERROR(RegisterMemory(fds.memory, descriptor, RangeSet(image.ranges)));
  return fds;
}

void RestoreGuardRegions(const proto::Descriptor& descriptor, SyscallProgram& program) {
  for (const proto::GuardRegion& region : descriptor.guard_regions()) {
    program.AddCall("MADV_GUARD_INSTALL", SYS_madvise, region.address(),
                    region.page_count() * kPageSize, kAdviceGuardInstall, kReportedAdviceTag);
  }
}

}  // namespace flockfork
