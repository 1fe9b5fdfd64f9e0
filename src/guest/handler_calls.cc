#include "guest/handler_calls.h"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace flockfork::guest {
namespace {

// Each of these is followed by a 32-bit displacement.
constexpr std::string_view kDirectBranches[] = {"\xe8", "\xe9"};
constexpr std::string_view kIndirectBranches[] = {"\xff\x15", "\xff\x25"};

// The start of a section .eh_frame_hdr whose table has the encoding that all linkers use.
constexpr std::string_view kUnwindHeaderPrefix = "\x01\x1b\x03\x3b";

struct UnwindHeader {
  char prefix[4];
  int32_t frames_offset;
  uint32_t entry_count;
};

struct UnwindEntry {
  int32_t function_offset;  // From the header.
  int32_t frame_offset;
};

// If `code` starts with one of `branches`, returns the address that its displacement gives.
const char* DecodeBranch(std::string_view code, std::span<const std::string_view> branches) {
  for (const std::string_view branch : branches) {
    int32_t displacement = 0;
    const size_t size_bytes = branch.size() + sizeof displacement;
    if (code.size() < size_bytes || !code.starts_with(branch)) continue;
    std::memcpy(&displacement, &code[branch.size()], sizeof displacement);
    return code.data() + size_bytes + displacement;
  }
  return nullptr;
}

// Instructions are not delimited. Other bytes can look like a branch, but hardly like one that
// leads exactly to a function or to an entry of the global offset table.
class CallSearch {
 public:
  CallSearch(const link_map& module, const UnwindHeader& header,
             std::span<const std::string_view> names)
      : module_(module),
        header_address_(reinterpret_cast<const char*>(&header)),
        entries_(reinterpret_cast<const UnwindEntry*>(&header + 1), header.entry_count),
        names_(names) {}

  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchFunction(const char* address, int depth) const {
    const std::string_view function = FindFunction(address);
    if (function.empty()) return false;
    if (const char* slot = FindStubSlot({address, function.end()})) return SearchSlot(slot, depth);
    return SearchBody(address, depth);
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchBody(const char* address, int depth) const {
    const std::string_view function = FindFunction(address);
    if (function.data() != address || depth < 0) return false;
    for (std::string_view code = function; !code.empty(); code.remove_prefix(1)) {
      const char* slot = DecodeBranch(code, kIndirectBranches);
      const char* target = DecodeBranch(code, kDirectBranches);
      if (slot != nullptr && SearchSlot(slot, depth - 1)) return true;
      if (target != nullptr && SearchFunction(target, depth - 1)) return true;
    }
    return false;
  }

  // Returns the code that the frame description of `address` covers, or none.
  std::string_view FindFunction(const char* address) const {
    constexpr size_t kSizeFieldOffset = 12;
    const auto next = std::ranges::upper_bound(entries_, address - header_address_, {},
                                               &UnwindEntry::function_offset);
    if (next == entries_.begin()) return {};
    uint32_t size_bytes = 0;
    std::memcpy(&size_bytes, header_address_ + next[-1].frame_offset + kSizeFieldOffset,
                sizeof size_bytes);
    const std::string_view code(header_address_ + next[-1].function_offset, size_bytes);
    return address < code.end() ? code : std::string_view();
  }

  // Returns the entry of the global offset table through which `code` jumps at once, or null.
  static const char* FindStubSlot(std::string_view code) {
    for (const std::string_view prefix : {"\xf3\x0f\x1e\xfa", "\xf2"}) {  // endbr64 and bnd.
      if (code.starts_with(prefix)) code.remove_prefix(prefix.size());
    }
    return DecodeBranch(code, std::span(kIndirectBranches).last(1));
  }

  uintptr_t GetDynamicValue(int64_t tag) const {
    for (const Elf64_Dyn* entry = module_.l_ld; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == tag) return entry->d_un.d_val;
    }
    return 0;
  }

  template <typename Entry>
  const Entry* GetDynamicTable(int64_t tag) const {
    const uintptr_t address = GetDynamicValue(tag);
    // The dynamic linker does not relocate a read-only dynamic section.
    return reinterpret_cast<const Entry*>(address < module_.l_addr ? address + module_.l_addr
                                                                   : address);
  }

  // A library calls its own exported functions through such entries too.
  // NOLINTNEXTLINE(misc-no-recursion): `depth` limits it.
  bool SearchSlot(const char* slot, int depth) const {
    for (const auto& [table_tag, size_tag] :
         {std::pair{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}}) {
      const std::span relocations(GetDynamicTable<Elf64_Rela>(table_tag),
                                  GetDynamicValue(size_tag) / sizeof(Elf64_Rela));
      const auto match = std::ranges::find(
          relocations, reinterpret_cast<uintptr_t>(slot) - module_.l_addr, &Elf64_Rela::r_offset);
      if (match == relocations.end()) continue;
      const Elf64_Sym& symbol = GetDynamicTable<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(match->r_info)];
      if (symbol.st_shndx != SHN_UNDEF) {
        return SearchBody(reinterpret_cast<const char*>(module_.l_addr + symbol.st_value), depth);
      }
      return std::ranges::count(
                 names_, std::string_view(GetDynamicTable<char>(DT_STRTAB) + symbol.st_name)) > 0;
    }
    return false;
  }

  const link_map& module_;
  const char* header_address_;
  std::span<const UnwindEntry> entries_;
  std::span<const std::string_view> names_;
};

}  // namespace

bool IsInMainProgram(void (*function)()) {
  dl_find_object module{};
  return _dl_find_object(reinterpret_cast<void*>(function), &module) == 0 &&
         module.dlfo_link_map->l_prev == nullptr;
}

bool CallsImportedFunction(void (*function)(), std::span<const std::string_view> names) {
  dl_find_object module{};
  if (_dl_find_object(reinterpret_cast<void*>(function), &module) != 0) return false;
  const auto* header = static_cast<const UnwindHeader*>(module.dlfo_eh_frame);
  if (header == nullptr || !std::ranges::equal(header->prefix, kUnwindHeaderPrefix)) return false;
  return CallSearch(*module.dlfo_link_map, *header, names)
      .SearchFunction(reinterpret_cast<const char*>(function), /*depth=*/1);
}

}  // namespace flockfork::guest
