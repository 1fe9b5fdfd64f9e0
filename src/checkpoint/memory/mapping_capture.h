#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "checkpoint/capture_request.h"
#include "checkpoint/files/memory_files.h"
#include "checkpoint/memory/external_pager.h"
#include "checkpoint/memory/overlay_mapping.h"
#include "checkpoint/memory/snapshot_process.h"
#include "process/range_set.h"

namespace flockfork {

struct GuestMapping : ProcMapping {
  std::shared_ptr<SourceFile> file;           // Null for private anonymous memory.
  std::optional<uint32_t> memory_file_index;  // Set if the bytes are those of a memory file.
  std::shared_ptr<CopiedBytes> copy;          // Set if the snapshot process lacks the bytes.
  std::vector<AddressRange> copied_ranges;    // The rest of `copy` is untouched memory.
  bool is_writable_object = false;            // Shared memory that is writable or can be made so.
  bool is_paged_by_flockfork = false;         // Memory that the guest has inherited as a clone.
  // Set for private MADV_DONTFORK memory, which the snapshot's page map lacks.
  std::optional<RangeSet> anonymous_ranges;

  // Set if the mapping may be of another layer of an overlay than `file`, or if the size of `file`
  // is unknown: its accessible size.
  std::optional<uint64_t> lower_layer_bytes;

  // Returns the part of the mapping that can be accessed, which ends with its file.
  AddressRange GetBackedRange() const;
  // The kernel backs MAP_ANONYMOUS | MAP_HUGETLB with a file, but a discard there gives zeros.
  bool HasFileContents() const {
    return file != nullptr && (is_shared || name != "/anon_hugepage (deleted)");
  }
  // MADV_WIPEONFORK or MAP_DROPPABLE.
  bool IsWipedOnFork() const { return HasFlag("wf"); }
};

// Returns the one of the sorted `mappings` that contains `address`, or null.
const GuestMapping* FindMapping(std::span<const GuestMapping> mappings, uint64_t address);

// Returns the executable and the libraries.
absl::flat_hash_set<const SourceFile*> FindProgramFiles(std::span<const GuestMapping> mappings);

// Lists a guest's mappings, and copies those that fork(2) does not freeze.
class MappingCapture {
 public:
  explicit MappingCapture(const CaptureRequest& request)
      : pid_(request.guest.pid),
        parent_pid_(request.parent_pid),
        trusts_file_timestamps_(request.trusts_file_timestamps),
        detaches_shared_state_(request.detaches_shared_state) {}

  // Opens the mapped files ahead of the pause. Affects speed only.
  void OpenMappedFiles();

  // Call the next four functions during the pause, in this order.

  // Without `reads_flags`, which walks the page tables, MADV_DONTFORK goes unnoticed. The agent's
  // page at `marker_address` is left out.
  absl::Status ListMappings(bool reads_flags, uint64_t marker_address);
  // Refuses a mapping whose missing pages another process supplies. `clone_userfaultfd` is that of
  // InheritedMemory, or invalid.
  absl::Status CheckPagers(const RegistrationProbes& probes, const UniqueFd& clone_userfaultfd);
  void AddSharedMappings(const RangeSet& scratch_ranges, MemoryFileTable& memory_files) const;
  // Follows MemoryFileTable::CopyFiles.
  absl::Status CopyUnfrozenMemory(const MemoryFileTable& memory_files,
                                  const RangeSet& unfetched_ranges, PauseCopier& copier);

  // After the pause, takes the flags from the snapshot process. Returns false if that lacks memory
  // that was not copied, in which case the capture must be repeated with `reads_flags`.
  absl::StatusOr<bool> AdoptSnapshotFlags(SnapshotProcess& snapshot, TimePoint deadline);

  const std::vector<GuestMapping>& GetMappings() const { return mappings_; }

 private:
  absl::StatusOr<std::shared_ptr<SourceFile>> OpenMappedFile(const ProcMapping& mapping);
  bool MayMapLowerLayer(const ProcMapping& mapping, const std::shared_ptr<SourceFile>& file);
  bool CanChangeUnnoticed(const GuestMapping& mapping) const;
  absl::StatusOr<std::vector<AddressRange>> FindRangesToCopy(
      const GuestMapping& mapping, const RangeSet& unfetched_ranges) const;
  absl::Status CopyMapping(GuestMapping& mapping, const RangeSet& unfetched_ranges,
                           PauseCopier& copier) const;

  pid_t pid_;
  pid_t parent_pid_;
  bool trusts_file_timestamps_;
  bool detaches_shared_state_;
  std::map<std::string, std::shared_ptr<SourceFile>> files_;  // By device, inode and name.
  // The addresses at which an overlay file is known to be mapped with its present contents.
  std::set<std::pair<std::shared_ptr<SourceFile>, uint64_t>> current_overlay_mappings_;
  std::vector<GuestMapping> mappings_;
};

}  // namespace flockfork
