#pragma once

#include <link.h>

#include <cstdint>
#include <span>
#include <string_view>

namespace flockfork::guest {

// Unlike dlopen(3) and dlsym(3), nothing here waits for a constructor that another thread runs.

// Returns null if no module that has been relocated contains `address`.
const link_map* FindModule(const void* address);

// `name` is that of a link_map, which is empty for the program.
const char* GetModulePath(const char* name);

// The ELF tables of the program or of a loaded library.
class LoadedModule {
 public:
  struct Import {
    const char* name;
    uintptr_t* slot;
    bool is_variable;  // Otherwise `slot` is an entry of the global offset table.
    Elf64_Versym version_index;
  };

  explicit LoadedModule(const dl_phdr_info& module);

  const char* GetPath() const { return GetModulePath(name_); }
  bool IsProgram() const { return *name_ == '\0'; }
  std::string_view GetSoname() const;
  // Changes whenever a module is loaded.
  uint64_t GetLoadCount() const { return load_count_; }
  // False while dlopen(3) has not finished the relocations.
  bool IsRelocated() const { return FindModule(dynamic_entries_) != nullptr; }
  bool ContainsAddress(const void* address) const;
  // Returns the section .eh_frame_hdr, or null.
  const void* GetUnwindHeader() const { return FindFirstSegment(PT_GNU_EH_FRAME); }
  // Returns the symbol of an entry of the global offset table, or an empty name.
  std::string_view GetSlotName(const void* slot) const;

  // Returns the module's own exported definition, or null.
  void* FindSymbol(std::string_view name) const;
  // Returns the first occurrence of `text` among the constants, or null.
  const char* FindConstant(std::string_view text) const;

  // Calls `visit(std::span<char>)` for each loaded segment whose permissions are the PF_* `flags`.
  template <typename Visitor>
  void VisitSegments(Elf64_Word flags, Visitor visit) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type != PT_LOAD || segment.p_flags != flags) continue;
      visit(std::span(reinterpret_cast<char*>(base_address_ + segment.p_vaddr), segment.p_memsz));
    }
  }

  // Calls `visit(Import)` for each reference to a symbol that the module does not define.
  template <typename Visitor>
  void VisitImports(Visitor visit) const {
    for (const std::span<const Elf64_Rela> table : relocation_tables_) {
      for (const Elf64_Rela& relocation : table) {
        if (const Import import = DescribeImport(relocation); import.slot != nullptr) visit(import);
      }
    }
  }

  // Returns an empty name for an import without a version.
  std::string_view GetVersionName(const Import& import) const;

  // Makes the module call `function` through `slot`. Returns false if that cannot be written.
  bool RedirectImport(uintptr_t* slot, uintptr_t function) const;

 private:
  uintptr_t GetDynamicValue(int64_t tag) const;
  template <typename Entry>
  const Entry* GetDynamicTable(int64_t tag) const;
  const void* FindFirstSegment(Elf64_Word type) const;
  const Elf64_Phdr* FindSegment(Elf64_Word type, const void* address) const;
  // The slot is null for any other relocation.
  Import DescribeImport(const Elf64_Rela& relocation) const;

  const char* name_;
  uint64_t load_count_;
  uintptr_t base_address_;
  std::span<const Elf64_Phdr> segments_;
  const Elf64_Dyn* dynamic_entries_ = nullptr;
  const char* strings_ = nullptr;
  const Elf64_Sym* symbols_ = nullptr;
  const Elf64_Versym* versions_ = nullptr;
  std::span<const Elf64_Rela> relocation_tables_[2];
};

// Calls `visit(const LoadedModule&)` for each module. None is unloaded meanwhile. Returns false if
// it has skipped one that another thread is loading.
template <typename Visitor>
bool VisitModules(Visitor visit) {
  struct Iteration {
    Visitor& visit;
    bool is_complete;
  } result{visit, true};
  const auto visit_module = [](dl_phdr_info* description, size_t /*size*/, void* argument) {
    Iteration& iteration = *static_cast<Iteration*>(argument);
    if (const LoadedModule module(*description); module.IsRelocated()) {
      iteration.visit(module);
    } else {
      iteration.is_complete = false;
    }
    return 0;
  };
  dl_iterate_phdr(visit_module, &result);
  return result.is_complete;
}

}  // namespace flockfork::guest
