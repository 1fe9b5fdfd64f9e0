#include "checkpoint/files/memory_files.h"

#include <algorithm>

#include "checkpoint/refusal.h"
#include "process/limits.h"

namespace flockfork {
namespace {

// A clone fetches memory files before it starts: this much takes 130 ms at 1 Gbit/s.
constexpr uint64_t kMaxOptionalBytes = uint64_t{16} << 20;
// The restore holds a descriptor for each.
constexpr int kMaxOptionalCount = 1024;

bool HasOverlap(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::address);
  return std::ranges::adjacent_find(ranges, [](AddressRange left, AddressRange right) {
           return left.GetEnd() > right.address;
         }) != ranges.end();
}

}  // namespace

proto::SharedFile* AddSharedFile(const SourceFile& source, proto::Descriptor& descriptor) {
  // Each JVM opens the counters of all others, and each SQLite reader writes the WAL index.
  if (source.GetStatus().st_nlink == 0 || source.GetPath().starts_with("/tmp/hsperfdata_") ||
      source.GetPath().ends_with("-shm")) {
    return nullptr;
  }
  proto::SharedFile* const file = descriptor.add_shared_files();
  file->set_path(source.GetPath());
  file->set_inode(source.GetStatus().st_ino);
  return file;
}

MemoryFileTable::Key MemoryFileTable::MakeKey(const SourceFile& file) {
  return {file.GetStatus().st_dev, file.GetStatus().st_ino, file.GetPath().starts_with("/SYSV")};
}

MemoryFileTable::Entry& MemoryFileTable::GetEntry(const std::shared_ptr<SourceFile>& file) {
  return entries_.try_emplace(MakeKey(*file), Entry{.file = file}).first->second;
}

void MemoryFileTable::AddDescriptor(const std::shared_ptr<SourceFile>& file,
                                    const GuestFile& description) {
  if (!file->IsMemoryObject() || !description.IsReadable()) return;
  Entry& entry = GetEntry(file);
  entry.has_descriptor = true;
  entry.is_writable |= description.IsWritable();
  entry.readable_ranges.push_back({0, file->GetSize()});
}

void MemoryFileTable::AddSharedMapping(const std::shared_ptr<SourceFile>& file,
                                       const ProcMapping& mapping, bool is_writable,
                                       const RangeSet& scratch_ranges) {
  if (!file->IsMemoryObject()) return;
  Entry& entry = GetEntry(file);
  // The shmdt of libflockfork recognizes only a memory file.
  entry.is_writable |= is_writable || file->GetPath().starts_with("/SYSV");
  entry.readable_ranges.push_back({mapping.file_offset, mapping.range.size_bytes});
  for (const AddressRange& range : scratch_ranges.FindOverlaps(mapping.range)) {
    entry.scratch_ranges.push_back(
        {range.address - mapping.range.address + mapping.file_offset, range.size_bytes});
  }
}

absl::Status MemoryFileTable::CopyFiles(PauseCopier& copier, proto::Descriptor& descriptor) {
  uint64_t total_bytes = 0;
  for (auto& [key, entry] : entries_) {
    const uint64_t size_bytes = entry.file->GetSize();
    const bool is_required = entry.has_descriptor || HasOverlap(entry.readable_ranges);
    const bool has_room = total_bytes + size_bytes <= kMaxOptionalBytes &&
                          descriptor.memory_files_size() < kMaxOptionalCount;
    if (!entry.is_writable || (!is_required && !has_room)) continue;
    total_bytes += size_bytes;
    if (total_bytes > kMaxMemoryFileBytes) {
      return MakeRefusal(
          "%s (%d bytes) is open or mapped more than once, and the limit for such files is %d "
          "bytes in total; map it once and close its descriptor",
          entry.file->GetPath(), size_bytes, kMaxMemoryFileBytes);
    }
    FF_ASSIGN_OR_RETURN(entry.copy, AllocateGrowingCopy(entry.file, entry.file->GetPath(), copier));
    // mremap(2) can extend a mapping to any part of the object.
    // A remote file reads as zeros past its first size, which would undo the copy of an append.
    const AddressRange whole_pages{0, RoundUp(size_bytes, entry.file->IsRemote() ? 1 : kPageSize)};
    for (const AddressRange& range : RangeSet(entry.scratch_ranges).FindGaps(whole_pages)) {
      FF_RETURN_IF_ERROR(copier.CopyPart(
          {entry.copy->bytes, range, entry.file, range.address, entry.file->GetPath()}));
    }
    entry.index = descriptor.memory_files_size();
    descriptor.add_memory_files();
  }
  return absl::OkStatus();
}

void MemoryFileTable::AddCopiedFiles(FrozenImage& image, proto::Descriptor& descriptor) const {
  for (const auto& [key, entry] : entries_) {
    if (!entry.index.has_value()) continue;
    *descriptor.mutable_memory_files(static_cast<int>(*entry.index)) =
        image.AddMemoryFile(entry.copy->bytes, entry.copy->size_bytes);
    if (proto::SharedFile* const file = AddSharedFile(*entry.file, descriptor)) {
      file->set_memory_file_index(*entry.index);
    }
  }
}

std::optional<uint32_t> MemoryFileTable::FindIndex(const SourceFile& file) const {
  const auto entry = entries_.find(MakeKey(file));
  return entry == entries_.end() ? std::nullopt : entry->second.index;
}

}  // namespace flockfork
