#include "restore/files/inherited_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <map>

#include "base/page.h"

namespace flockfork {
namespace {

using RegularFile = proto::OpenFile::RegularFile;

// ServedFileSystem names each file after its index. Returns null for another `path`.
const RegularFile* FindServedFile(const proto::Descriptor& enclosing, absl::string_view path) {
  int index = 0;
  const bool is_served = absl::ConsumePrefix(&path, "/") && absl::SimpleAtoi(path, &index) &&
                         index >= 0 && index < enclosing.open_files_size() &&
                         enclosing.open_files(index).has_regular_file();
  return is_served ? &enclosing.open_files(index).regular_file() : nullptr;
}

// Returns the indexes of the memory files, by the address of a mapping or a descriptor's number.
std::map<uint64_t, uint32_t> LocateMemoryFiles(const proto::Descriptor& descriptor) {
  std::map<uint64_t, uint32_t> indexes;
  for (const proto::Mapping& mapping : descriptor.mappings()) {
    if (mapping.has_memory_file_index()) indexes[mapping.address()] = mapping.memory_file_index();
  }
  for (const proto::OpenFile& file : descriptor.open_files()) {
    if (!file.has_memory_file_index()) continue;
    for (const auto& number : file.numbers()) indexes[number.fd()] = file.memory_file_index();
  }
  return indexes;
}

// Maps the index of each memory file of `enclosing` that the clone has kept to that in `nested`.
std::map<uint32_t, uint32_t> MatchMemoryFiles(const proto::Descriptor& enclosing,
                                              const proto::Descriptor& nested) {
  const std::map<uint64_t, uint32_t> nested_indexes = LocateMemoryFiles(nested);
  std::map<uint32_t, uint32_t> matches;
  for (const auto& [location, index] : LocateMemoryFiles(enclosing)) {
    const auto match = nested_indexes.find(location);
    if (match != nested_indexes.end()) matches.emplace(index, match->second);
  }
  // The clone has opened or mapped these by name.
  for (const proto::SharedFile& file : nested.shared_files()) {
    std::erase_if(matches, [&](const auto& match) {
      return file.has_memory_file_index() && match.second == file.memory_file_index();
    });
  }
  return matches;
}

// Whether `nested` still has a paged mapping that the clone has inherited for `file`.
bool HasInheritedMapping(const proto::Descriptor& nested, const proto::SharedFile& file) {
  return std::ranges::any_of(file.mapping_addresses(), [&](uint64_t address) {
    const auto is_inherited = [address](const proto::Mapping& mapping) {
      return (mapping.is_file_backed() || mapping.is_shared()) && address >= mapping.address() &&
             address - mapping.address() < mapping.page_count() * kPageSize;
    };
    const auto has_reused_address = [address](const proto::SharedFile& other) {
      return std::ranges::count(other.mapping_addresses(), address) > 0;
    };
    return std::ranges::any_of(nested.mappings(), is_inherited) &&
           std::ranges::none_of(nested.shared_files(), has_reused_address);
  });
}

}  // namespace

void CopyInheritedNames(const proto::Descriptor& enclosing, proto::Descriptor& nested) {
  for (proto::OpenFile& description : *nested.mutable_open_files()) {
    const RegularFile* const original =
        FindServedFile(enclosing, description.regular_file().path());
    if (original == nullptr || original->identity().change_time_ns() !=
                                   description.regular_file().identity().change_time_ns()) {
      continue;
    }
    RegularFile& file = *description.mutable_regular_file();
    file.set_path(original->path());
    file.mutable_identity()->set_inode(original->identity().inode());
    file.set_is_always_served(true);
  }
  for (proto::SharedFile& file : *nested.mutable_shared_files()) {
    if (const RegularFile* const original = FindServedFile(enclosing, file.path())) {
      file.set_path(original->path());
      file.set_inode(original->identity().inode());
    }
  }
  const std::map<uint32_t, uint32_t> matches = MatchMemoryFiles(enclosing, nested);
  for (const proto::SharedFile& original : enclosing.shared_files()) {
    if (!original.has_memory_file_index()) {
      if (HasInheritedMapping(nested, original)) *nested.add_shared_files() = original;
    } else if (const auto match = matches.find(original.memory_file_index());
               match != matches.end()) {
      proto::SharedFile& file = *nested.add_shared_files();
      file = original;
      file.set_memory_file_index(match->second);
    }
  }
}

}  // namespace flockfork
