#include "guest/model/loaded_module.h"

#include <dlfcn.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>

#include "base/page.h"

namespace flockfork::guest {
namespace {

struct GnuHashHeader {
  uint32_t bucket_count;
  uint32_t first_symbol_index;
  uint32_t filter_word_count;
  uint32_t filter_shift;
};

// Returns the range of symbol indexes that have the hash bucket of `name`.
std::pair<uint32_t, uint32_t> FindHashChain(const GnuHashHeader& table, std::string_view name) {
  if (table.bucket_count == 0) return {};
  uint32_t hash = 5381;
  for (const unsigned char character : name) hash = hash * 33 + character;
  const auto* buckets = reinterpret_cast<const uint32_t*>(
      reinterpret_cast<const uint64_t*>(&table + 1) + table.filter_word_count);
  const uint32_t first_index = buckets[hash % table.bucket_count];
  if (first_index == 0) return {};
  uint32_t last_index = first_index;
  // The lowest bit of a symbol's hash marks the end of a chain.
  while (buckets[table.bucket_count + last_index - table.first_symbol_index] % 2 == 0) ++last_index;
  return {first_index, last_index + 1};
}

// Horspool's search. A sanitizer's memmem(3) would report the padding between a program's
// constants.
[[gnu::no_sanitize_address]] const char* SearchText(std::span<char> bytes, std::string_view text) {
  std::array<size_t, UCHAR_MAX + 1> shifts{};
  shifts.fill(text.size());
  for (size_t index = 0; index + 1 < text.size(); ++index) {
    shifts[static_cast<unsigned char>(text[index])] = text.size() - 1 - index;
  }
  const char* const data = bytes.data();
  for (size_t offset = 0; offset + text.size() <= bytes.size();
       offset += shifts[static_cast<unsigned char>(data[offset + text.size() - 1])]) {
    size_t length = 0;
    while (length < text.size() && data[offset + length] == text[length]) ++length;
    if (length == text.size()) return data + offset;
  }
  return nullptr;
}

}  // namespace

const link_map* FindModule(const void* address) {
  dl_find_object object{};
  return _dl_find_object(const_cast<void*>(address), &object) == 0 ? object.dlfo_link_map : nullptr;
}

const char* GetModulePath(const char* name) {
  return *name != '\0' ? name : program_invocation_name;
}

const void* LoadedModule::FindFirstSegment(Elf64_Word type) const {
  const auto match = std::ranges::find(segments_, type, &Elf64_Phdr::p_type);
  return match != segments_.end() ? reinterpret_cast<void*>(base_address_ + match->p_vaddr)
                                  : nullptr;
}

uintptr_t LoadedModule::GetDynamicValue(int64_t tag) const {
  for (const Elf64_Dyn* entry = dynamic_entries_; entry != nullptr && entry->d_tag != DT_NULL;
       ++entry) {
    if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

template <typename Entry>
const Entry* LoadedModule::GetDynamicTable(int64_t tag) const {
  const uintptr_t address = GetDynamicValue(tag);
  // The dynamic linker does not relocate a read-only dynamic section.
  const bool is_relative = address != 0 && address < base_address_;
  return reinterpret_cast<const Entry*>(is_relative ? address + base_address_ : address);
}

LoadedModule::LoadedModule(const dl_phdr_info& module)
    : name_(module.dlpi_name),
      load_count_(module.dlpi_adds),
      base_address_(module.dlpi_addr),
      segments_(module.dlpi_phdr, module.dlpi_phnum) {
  dynamic_entries_ = static_cast<const Elf64_Dyn*>(FindFirstSegment(PT_DYNAMIC));
  strings_ = GetDynamicTable<char>(DT_STRTAB);
  symbols_ = GetDynamicTable<Elf64_Sym>(DT_SYMTAB);
  versions_ = GetDynamicTable<Elf64_Versym>(DT_VERSYM);
  relocation_tables_[0] = {GetDynamicTable<Elf64_Rela>(DT_JMPREL),
                           GetDynamicValue(DT_PLTRELSZ) / sizeof(Elf64_Rela)};
  // The first DT_RELACOUNT entries have no symbol.
  relocation_tables_[1] = std::span(GetDynamicTable<Elf64_Rela>(DT_RELA),
                                    GetDynamicValue(DT_RELASZ) / sizeof(Elf64_Rela))
                              .subspan(GetDynamicValue(DT_RELACOUNT));
}

std::string_view LoadedModule::GetSoname() const {
  const uintptr_t offset = GetDynamicValue(DT_SONAME);
  return offset != 0 ? strings_ + offset : "";
}

std::string_view LoadedModule::GetSlotName(const void* slot) const {
  if (!ContainsAddress(slot)) return {};
  for (const std::span<const Elf64_Rela> table : relocation_tables_) {
    const auto match = std::ranges::find(table, reinterpret_cast<uintptr_t>(slot) - base_address_,
                                         &Elf64_Rela::r_offset);
    if (match != table.end()) return strings_ + symbols_[ELF64_R_SYM(match->r_info)].st_name;
  }
  return {};
}

const Elf64_Phdr* LoadedModule::FindSegment(Elf64_Word type, const void* address) const {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(address) - base_address_;
  const auto match = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
    return segment.p_type == type && offset - segment.p_vaddr < segment.p_memsz;
  });
  return match != segments_.end() ? &*match : nullptr;
}

bool LoadedModule::ContainsAddress(const void* address) const {
  return FindSegment(PT_LOAD, address) != nullptr;
}

void* LoadedModule::FindSymbol(std::string_view name) const {
  std::pair<uint32_t, uint32_t> indexes;
  if (const auto* gnu_table = GetDynamicTable<GnuHashHeader>(DT_GNU_HASH); gnu_table != nullptr) {
    indexes = FindHashChain(*gnu_table, name);
  } else if (const auto* table = GetDynamicTable<uint32_t>(DT_HASH); table != nullptr) {
    indexes.second = table[1];  // The number of symbols.
  }
  for (uint32_t index = indexes.first; index < indexes.second; ++index) {
    const Elf64_Sym& symbol = symbols_[index];
    if (symbol.st_shndx != SHN_UNDEF && name == strings_ + symbol.st_name) {
      return reinterpret_cast<void*>(base_address_ + symbol.st_value);
    }
  }
  return nullptr;
}

const char* LoadedModule::FindConstant(std::string_view text) const {
  const char* match = nullptr;
  bool has_read_only_segment = false;
  const auto search_segment = [&](std::span<char> bytes) {
    has_read_only_segment = true;
    if (match == nullptr) match = SearchText(bytes, text);
  };
  VisitSegments(PF_R, search_segment);
  // A module without a read-only segment has its constants in the segment of its code.
  if (!has_read_only_segment) VisitSegments(PF_R | PF_X, search_segment);
  return match != text.data() ? match : nullptr;
}

LoadedModule::Import LoadedModule::DescribeImport(const Elf64_Rela& relocation) const {
  const uint32_t type = ELF64_R_TYPE(relocation.r_info);
  const uint32_t index = ELF64_R_SYM(relocation.r_info);
  const bool is_variable = type == R_X86_64_64 && relocation.r_addend == 0 && index != 0 &&
                           relocation.r_offset % alignof(uintptr_t) == 0;
  const bool is_address = type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT || is_variable;
  if (!is_address || symbols_[index].st_shndx != SHN_UNDEF) return {};
  return {strings_ + symbols_[index].st_name,
          reinterpret_cast<uintptr_t*>(base_address_ + relocation.r_offset), is_variable,
          versions_ != nullptr ? versions_[index] : Elf64_Versym{VER_NDX_GLOBAL}};
}

std::string_view LoadedModule::GetVersionName(const Import& import) const {
  const char* library = GetDynamicTable<char>(DT_VERNEED);
  for (uintptr_t count = GetDynamicValue(DT_VERNEEDNUM); count > 0; --count) {
    const auto& header = *reinterpret_cast<const Elf64_Verneed*>(library);
    const char* entry = library + header.vn_aux;
    for (int index = 0; index < header.vn_cnt; ++index) {
      const auto& version = *reinterpret_cast<const Elf64_Vernaux*>(entry);
      if (version.vna_other == import.version_index) return strings_ + version.vna_name;
      entry += version.vna_next;
    }
    library += header.vn_next;
  }
  return {};
}

bool LoadedModule::RedirectImport(uintptr_t* slot, uintptr_t function) const {
  const std::atomic_ref target(*slot);
  if (target == function) return true;
  if ((FindSegment(PT_LOAD, slot)->p_flags & PF_W) == 0) return false;
  char* const page =
      reinterpret_cast<char*>(RoundDown(reinterpret_cast<uintptr_t>(slot), kPageSize));
  // The dynamic linker has protected each page that ends in that segment.
  const bool is_protected = FindSegment(PT_GNU_RELRO, page + kPageSize - 1) != nullptr;
  if (is_protected && mprotect(page, kPageSize, PROT_READ | PROT_WRITE) != 0) return false;
  target = function;
  if (is_protected) mprotect(page, kPageSize, PROT_READ);
  return true;
}

}  // namespace flockfork::guest
