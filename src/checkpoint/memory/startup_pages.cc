#include "checkpoint/memory/startup_pages.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <sys/mman.h>
#include <sys/user.h>

#include <algorithm>
#include <cstring>

#include "process/tracee.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxWholeMappingBytes = uint64_t{256} << 10;
constexpr uint64_t kStackBytesBelow = 8192;  // For the calls that ff_fork makes next.
constexpr uint64_t kScannedBytes = 8192;
constexpr size_t kMaxPointerPageCount = 128;
constexpr size_t kMaxCallerFileCount = 3;

class StartupPredictor {
 public:
  StartupPredictor(std::span<const GuestMapping> mappings, ByteSource& memory)
      : mappings_(mappings), memory_(memory) {}

  void AddPages(uint64_t address, uint64_t size_bytes) {
    if (FindMapping(mappings_, address) == nullptr) return;
    const uint64_t start = RoundDown(address, kPageSize);
    ranges_.push_back({start, RoundUp(address + size_bytes, kPageSize) - start});
  }

  // Adds the pages to which the words at `address` point: return addresses and live objects in a
  // stack, and imported functions in a global offset table.
  void AddPointerTargets(uint64_t address) {
    for (const uint64_t word : ReadWords(address)) {
      if (pointer_pages_.size() < kMaxPointerPageCount && FindMapping(mappings_, word) != nullptr &&
          pointer_pages_.insert(word / kPageSize).second) {
        AddPages(word, 64);
      }
    }
  }

  // Returns the first files with code at `code_address` or at an address in the stack. They hold
  // the functions to which ff_fork returns, innermost first.
  std::vector<const SourceFile*> FindCallerFiles(uint64_t code_address, uint64_t stack_address) {
    std::vector<uint64_t> addresses = ReadWords(stack_address);
    addresses.insert(addresses.begin(), code_address);
    std::vector<const SourceFile*> files;
    for (const uint64_t address : addresses) {
      const GuestMapping* mapping = FindMapping(mappings_, address);
      if (mapping != nullptr && mapping->file != nullptr &&
          (mapping->protection & PROT_EXEC) != 0 && files.size() < kMaxCallerFileCount &&
          std::ranges::count(files, mapping->file.get()) == 0) {
        files.push_back(mapping->file.get());
      }
    }
    return files;
  }

  // Adds the small mappings of the files that satisfy `is_selected`, and the .bss after them.
  void AddProgramFiles(const auto& is_selected, bool scans_data) {
    bool follows_selected = false;
    for (const GuestMapping& mapping : mappings_) {
      const bool is_bss = follows_selected && mapping.name.empty();
      follows_selected = mapping.file != nullptr && is_selected(mapping);
      if ((follows_selected || is_bss) && mapping.range.size_bytes <= kMaxWholeMappingBytes) {
        ranges_.push_back(mapping.range);
      }
      // With RELRO, the global offset table ends just below the writable data.
      if (follows_selected && scans_data && (mapping.protection & PROT_WRITE) != 0) {
        AddPointerTargets(mapping.range.address - kPageSize);
        AddPointerTargets(mapping.range.address);
      }
    }
  }

  RangeSet GetRanges() const { return RangeSet(ranges_); }

 private:
  std::vector<uint64_t> ReadWords(uint64_t address) {
    const GuestMapping* mapping = FindMapping(mappings_, address);
    if (mapping == nullptr) return {};
    std::vector<uint64_t> words(std::min(kScannedBytes, mapping->range.GetEnd() - address) / 8);
    if (!memory_.ReadBytes(address, std::as_writable_bytes(std::span(words))).ok()) return {};
    return words;
  }

  std::span<const GuestMapping> mappings_;
  ByteSource& memory_;
  std::vector<AddressRange> ranges_;
  absl::flat_hash_set<uint64_t> pointer_pages_;
};

user_regs_struct GetRegisters(const proto::Thread& thread) {
  user_regs_struct registers{};
  std::memcpy(&registers, thread.registers().data(), sizeof registers);
  return registers;
}

AddressRange GetPagesAround(uint64_t address, uint64_t distance_bytes) {
  const uint64_t start = RoundDown(address - std::min(address, distance_bytes), kPageSize);
  return {start, RoundDown(address + distance_bytes, kPageSize) + kPageSize - start};
}

AddressRange GetArgumentPages(const proto::AddressSpace& space) {
  const uint64_t start = RoundDown(space.arg_start(), kPageSize);
  return {start, std::min(RoundUp(space.env_end(), kPageSize) - start, kMaxWholeMappingBytes)};
}

}  // namespace

RangeSet PredictResumeRanges(const proto::Descriptor& descriptor) {
  constexpr uint64_t kAgentDistanceBytes = 2048;
  // The restorer populates the arguments and the environment, for /proc/PID/cmdline.
  std::vector<AddressRange> ranges = {GetArgumentPages(descriptor.address_space())};
  if (descriptor.parent_pid() != 0) {  // The agent writes the thread's new ID there.
    ranges.push_back(GetPagesAround(descriptor.threads(0).clear_tid_address(), 0));
  }
  for (const proto::Thread& thread : descriptor.threads()) {
    // The kernel writes there when the restorer registers the area.
    ranges.push_back(GetPagesAround(thread.rseq_address(), 0));
    for (const uint64_t address : thread.futex_page_addresses()) {
      ranges.push_back(GetPagesAround(address, 0));
    }
    const user_regs_struct registers = GetRegisters(thread);
    if (IsInRestartableSyscall(registers)) {  // The restorer populates that instruction.
      ranges.push_back(GetPagesAround(registers.rip - 1, 1));
    }
    if (thread.tid() != descriptor.calling_tid()) continue;
    ranges.push_back(GetPagesAround(registers.rip, kAgentDistanceBytes));
    ranges.push_back(GetPagesAround(registers.rsp, kAgentDistanceBytes));  // The agent's own calls.
    ranges.push_back(GetPagesAround(registers.rsp + kPageSize, kPageSize));  // The callers' frames.
    ranges.push_back(GetPagesAround(registers.fs_base, 0));  // Has the stack protector's value.
  }
  return RangeSet(std::move(ranges));
}

RangeSet PredictStartupRanges(std::span<const GuestMapping> mappings,
                              const proto::Descriptor& descriptor, ByteSource& memory) {
  StartupPredictor predictor(mappings, memory);
  const AddressRange arguments = GetArgumentPages(descriptor.address_space());
  predictor.AddPages(arguments.address, arguments.size_bytes);
  for (const proto::Thread& thread : descriptor.threads()) {
    const user_regs_struct registers = GetRegisters(thread);
    predictor.AddPages(registers.rip, 1);
    predictor.AddPages(registers.rsp, 1);
    predictor.AddPages(registers.fs_base - kPageSize / 2, kPageSize);
    predictor.AddPages(thread.rseq_address(), 1);
    for (const uint64_t address : thread.futex_page_addresses()) predictor.AddPages(address, 1);
    if (thread.tid() != descriptor.calling_tid()) continue;

    const uint64_t stack_address = RoundDown(registers.rsp, sizeof(uint64_t));
    predictor.AddPages(stack_address - kStackBytesBelow, kStackBytesBelow);
    predictor.AddPages(stack_address, kScannedBytes);
    // The nearest caller comes first, because the number of pointer targets is limited.
    for (const SourceFile* file : predictor.FindCallerFiles(registers.rip, stack_address)) {
      predictor.AddProgramFiles(
          [&](const GuestMapping& mapping) { return mapping.file.get() == file; },
          /*scans_data=*/true);
      predictor.AddPointerTargets(stack_address);
    }
  }
  predictor.AddProgramFiles(
      [&](const GuestMapping& mapping) { return mapping.name == descriptor.executable_path(); },
      /*scans_data=*/true);
  // A program's first call of a function runs the dynamic linker, which reads symbol tables.
  predictor.AddProgramFiles(
      [](const GuestMapping& mapping) {
        return absl::StrContains(mapping.name, "/ld-linux") ||
               absl::StrContains(mapping.name, "/libc.so");
      },
      /*scans_data=*/false);
  return predictor.GetRanges();
}

RangeSet FindVariableRanges(std::span<const GuestMapping> mappings) {
  const auto is_writable = [&](size_t index) {
    return index < mappings.size() && (mappings[index].protection & PROT_WRITE) != 0;
  };
  std::vector<AddressRange> ranges;
  for (size_t index = 0; index < mappings.size(); ++index) {
    const GuestMapping& mapping = mappings[index];
    // With RELRO, relocated data is read-only and precedes the writable data.
    const bool is_relocated = is_writable(index + 1) && mappings[index + 1].file == mapping.file;
    if (mapping.file == nullptr || mapping.is_shared || is_writable(index) || is_relocated) {
      ranges.push_back(mapping.range);
    }
  }
  return RangeSet(std::move(ranges));
}

}  // namespace flockfork
