#include "files/source/removed_names.h"

#include <absl/container/flat_hash_set.h>
#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "files/file_lookup.h"

namespace flockfork {
namespace {

using NameState = RemovalWatch::NameState;

// A changed file fails the attempt only when it is opened. Programs use a directory, a FIFO or an
// empty file without that, and get ENOTDIR below a file. The kernel denies an open by itself, and
// the reader gives a file a handle if it lacks a usual permission.
bool HidesRemoval(const proto::FileAttributes& successor, NameState state) {
  if (state == NameState::kNotRemoved) return false;
  return S_ISDIR(successor.mode()) || S_ISFIFO(successor.mode()) ||
         state == NameState::kRemovedDirectory ||
         (S_ISREG(successor.mode()) && (successor.version().size_bytes() == 0 ||
                                        !successor.is_readable() || !successor.handle().empty()));
}

std::string GetExtension(const std::string& name) {
  return std::filesystem::path(name).extension();
}

// Returns the extensions that only links and directories have in `listing`.
absl::flat_hash_set<std::string> ListLinkExtensions(const proto::FileAnswer& listing) {
  absl::flat_hash_set<std::string> extensions;
  for (const proto::FileAnswer::Entry& entry : listing.entries()) {
    if (entry.type() == DT_LNK || entry.type() == DT_DIR)
      extensions.insert(GetExtension(entry.name()));
  }
  for (const proto::FileAnswer::Entry& entry : listing.entries()) {
    if (entry.type() == DT_REG) extensions.erase(GetExtension(entry.name()));
  }
  extensions.erase("");
  return extensions;
}

// fanotify does not tell a file from a link, which a walk can follow to a directory. Without a
// type, each walk looks the name up and fails. A name such as job.log or notes~ is taken for a
// file, unless its extension is in `link_extensions`.
uint32_t GuessFileType(const std::string& name,
                       const absl::flat_hash_set<std::string>& link_extensions) {
  const bool is_file = name.find_first_of(".~#") != std::string::npos &&
                       !link_extensions.contains(GetExtension(name));
  return is_file ? DT_REG : DT_UNKNOWN;
}

}  // namespace

absl::Status CheckLookup(const proto::FileQuery& query, const proto::FileAnswer& answer,
                         NameStateFunction get_state) {
  const bool is_absent = answer.error_number() == ENOENT;
  if ((!is_absent && !answer.attributes().has_changed()) || IsTransientFile(query.path())) {
    return absl::OkStatus();
  }
  const NameState state =
      get_state(std::filesystem::path(query.path()).filename(), answer.attributes());
  const bool has_changed =
      is_absent ? state != NameState::kNotRemoved : HidesRemoval(answer.attributes(), state);
  return has_changed ? MakeChangedFileError(query.path()) : absl::OkStatus();
}

absl::Status AddRemovedNames(const proto::FileQuery& query,
                             const std::optional<RemovalWatch::Names>& removed_names,
                             NameStateFunction get_state, proto::FileAnswer& answer) {
  if (IsTransientFile(query.path())) return absl::OkStatus();
  auto& entries = *answer.mutable_entries();
  if (!removed_names.has_value()) {
    if (query.kind() == proto::FileQuery::LISTING) return MakeChangedFileError(query.path());
    // Each lookup then has a query of its own, and only a listing fails.
    entries.Clear();
    answer.set_is_exhaustive(false);
    answer.set_error_number(EOVERFLOW);
    return absl::OkStatus();
  }
  for (proto::FileAnswer::Entry& entry : entries) {
    if (entry.attributes().has_changed() && !IsTransientFile(entry.name()) &&
        HidesRemoval(entry.attributes(), get_state(entry.name(), entry.attributes()))) {
      entry.clear_attributes();
    }
  }
  if (removed_names->empty()) return absl::OkStatus();
  const absl::flat_hash_set<std::string> link_extensions = ListLinkExtensions(answer);
  const int listed_count = entries.size();
  for (const auto& [name, is_directory] : *removed_names) {
    if (IsTransientFile(name)) continue;
    const auto listed_end = entries.begin() + listed_count;
    const auto listed = std::ranges::lower_bound(entries.begin(), listed_end, name, {},
                                                 &proto::FileAnswer::Entry::name);
    if (listed != listed_end && listed->name() == name) {
      if (is_directory && !listed->has_attributes()) listed->set_type(DT_DIR);
      continue;
    }
    proto::FileAnswer::Entry& entry = *entries.Add();
    entry.set_name(name);
    entry.set_type(is_directory ? uint32_t{DT_DIR} : GuessFileType(name, link_extensions));
    entry.set_inode(UINT32_MAX);  // readdir(3) skips the inode number 0.
    entry.set_listing_index(entries.size() - 1);
  }
  std::sort(entries.pointer_begin(), entries.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  return absl::OkStatus();
}

}  // namespace flockfork
