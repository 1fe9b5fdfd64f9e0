#include "files/file_lookup.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

namespace flockfork {
namespace {

absl::StatusOr<FileNode> QueryAttributes(AnswerResolver resolve, const proto::FileQuery& query) {
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const answer, resolve(query));
  const int error_number = answer->error_number();
  return FileNode{query.path(), error_number == 0 ? &answer->attributes() : nullptr, error_number};
}

}  // namespace

std::string JoinPath(const std::string& directory, const std::string& name) {
  return absl::StrCat(directory, directory == "/" ? "" : "/", name);
}

proto::FileQuery MakeQuery(proto::FileQuery::Kind kind, const FileNode& node,
                           uint64_t block_index) {
  proto::FileQuery query;
  query.set_kind(kind);
  query.set_path(node.path);
  query.set_block_index(block_index);
  *query.mutable_expected_version() = node.attributes->version();
  query.set_has_changed(node.attributes->has_changed());
  return query;
}

// One index answers the lookups of all names in its directory, also of the absent ones.
absl::StatusOr<FileNode> LookUpName(AnswerResolver resolve, const FileNode& directory,
                                    const std::string& name) {
  std::string path = JoinPath(directory.path, name);
  if (!S_ISDIR(directory.attributes->mode())) return FileNode{path, nullptr, ENOTDIR};
  if (name.size() > NAME_MAX) return FileNode{path, nullptr, ENAMETOOLONG};
  proto::FileQuery query = MakeQuery(proto::FileQuery::INDEX, directory);
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const index, resolve(query));
  const auto& entries = index->entries();
  const auto entry = std::partition_point(entries.begin(), entries.end(),
                                          [&](const auto& other) { return other.name() < name; });
  if (entry == entries.end() || entry->name() != name) {
    if (index->is_exhaustive()) return FileNode{path, nullptr, ENOENT};
  } else if (entry->has_attributes()) {
    return FileNode{path, &entry->attributes()};
  }
  query.set_kind(proto::FileQuery::ATTRIBUTES);
  query.set_path(std::move(path));
  return QueryAttributes(resolve, query);
}

absl::StatusOr<FileNode> LookUpPath(AnswerResolver resolve, const std::string& path) {
  proto::FileQuery root_query;
  root_query.set_path("/");
  FF_ASSIGN_OR_RETURN(FileNode node, QueryAttributes(resolve, root_query));
  for (const absl::string_view name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (node.error_number != 0) break;
    FF_ASSIGN_OR_RETURN(node, LookUpName(resolve, node, std::string(name)));
  }
  return node;
}

absl::StatusOr<const proto::FileAnswer*> ListEntries(AnswerResolver resolve,
                                                     const FileNode& directory) {
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const index,
                      resolve(MakeQuery(proto::FileQuery::INDEX, directory)));
  if (index->error_number() != EOVERFLOW) return index;
  return resolve(MakeQuery(proto::FileQuery::LISTING, directory));
}

bool IsPythonCache(const std::string& path) {
  return absl::StrContains(path + "/", "/__pycache__/");
}

bool IsTransientFile(const std::string& path) {
  constexpr const char* kParts[] = {"/__pycache__", "/hsperfdata_", "/.flockfork-", ".lock/",
                                    ".lck/",        "/LOCK/",       "/lock/"};
  const std::string delimited_path = absl::StrCat("/", path, "/");
  return std::ranges::any_of(
      kParts, [&](const char* part) { return absl::StrContains(delimited_path, part); });
}

absl::Status MakeChangedFileError(const std::string& path) {
  return absl::DataLossError(absl::StrFormat(
      "%s, or a directory above it, has changed on the parent's host since the fork; change it "
      "after the clones have ended, or put it on a file system that the hosts share",
      path));
}

}  // namespace flockfork
