#include "checkpoint/startup_pages.h"

#include <sys/mman.h>
#include <sys/user.h>

#include <cstring>

namespace flockfork {
namespace {

constexpr uint64_t kMaxLibraryBytes = uint64_t{256} << 10;

AddressRange GetPagesAround(uint64_t address, uint64_t bytes_before, uint64_t bytes_after) {
  const uint64_t start = RoundDown(address - std::min(address, bytes_before), kPageSize);
  return {start, RoundUp(bytes_before + bytes_after, kPageSize) + kPageSize};
}

}  // namespace

RangeSet PredictStartupRanges(std::span<const GuestMapping> mappings,
                              const proto::Descriptor& descriptor) {
  std::vector<AddressRange> ranges;
  uint64_t agent_address = 0;
  for (const proto::Thread& thread : descriptor.threads()) {
    user_regs_struct registers{};
    std::memcpy(&registers, thread.registers().data(), sizeof registers);
    const bool is_caller = thread.tid() == descriptor.calling_tid();
    if (is_caller) agent_address = registers.rip;
    ranges.push_back(GetPagesAround(registers.rsp, is_caller ? 8192 : 0, is_caller ? 16384 : 0));
    ranges.push_back(GetPagesAround(registers.fs_base, 2048, 2048));
    ranges.push_back(GetPagesAround(registers.rip, 0, 0));
  }
  const SourceFile* agent_file = nullptr;
  for (const GuestMapping& mapping : mappings) {
    if (agent_address - mapping.range.address < mapping.range.size_bytes) {
      agent_file = mapping.file.get();
    }
  }
  for (const GuestMapping& mapping : mappings) {
    if (mapping.file.get() == agent_file && mapping.range.size_bytes <= kMaxLibraryBytes) {
      ranges.push_back(mapping.range);
    }
  }
  return RangeSet(std::move(ranges));
}

}  // namespace flockfork
