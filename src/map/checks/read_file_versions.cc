#include "map/checks/read_file_versions.h"

#include <algorithm>
#include <filesystem>

#include "protocol/map/file_log_format.h"

namespace flockfork {
namespace {

using ReadFile = proto::ReadFileList::File;

constexpr char kDetachmentText[] =
    "since the program was detached; submit the program again, or use "
    "`flockfork serve --detach --replace`";

bool HaveOneSizeAndTime(const auto& left, const auto& right) {
  return left.size_bytes() == right.size_bytes() &&
         left.modification_time_ns() == right.modification_time_ns();
}

bool HaveOneVersion(const ReadFile& left, const ReadFile& right) {
  if (left.use() != ReadFile::READ || right.use() != ReadFile::READ) {
    return (left.use() == ReadFile::MISSING) == (right.use() == ReadFile::MISSING) ||
           !left.is_current() || !right.is_current();
  }
  // Two versions that no worker has seen are private copies.
  return (!left.is_current() && !right.is_current()) ||
         (HaveOneSizeAndTime(left, right) &&
          (left.inode() == right.inode() || left.inode() == 0 || right.inode() == 0));
}

absl::Status MakeChangeError(const ReadFile& file,
                             const char* continuation = "during the job; repeat the job") {
  return absl::FailedPreconditionError(absl::StrCat(
      "each task opens ", file.path(), " after the fork point, and that file has changed ",
      file.is_served() ? "on the parent's host " : "", continuation));
}

}  // namespace

// Some file servers find names that they do not list. A file without an update time can be a
// temporary one of its task.
bool ReadFileVersions::Directory::LacksFile(const File& file) const {
  return name_hashes.has_value() && file.update_time_ns() != 0 &&
         listing_time_ns != file.directory_time_ns() &&
         !name_hashes->contains(
             HashFileName(std::filesystem::path(file.path()).filename().native()));
}

absl::Status ReadFileVersions::CompareWithCapture(const File& file, const std::string& boot_id,
                                                  const proto::ProgramDescription& program) {
  // The local files of another machine, and the settings of any, were never the parent's.
  if (program.capture_time_ns() == 0 || !file.is_current() || file.path().starts_with("/etc/") ||
      (file.is_local() && boot_id != program.capture_boot_id())) {
    return absl::OkStatus();
  }
  if (captured_files_.empty()) {
    for (const auto& captured : program.captured_files()) {
      captured_files_[captured.path()] = captured;
    }
  }
  const auto entry = captured_files_.find(file.path());
  // An empty file is a signal to the program, which its user can withdraw between two jobs.
  // Python looks up the source of a loaded module for each warning.
  const bool has_other_version =
      entry != captured_files_.end() &&
      ((file.use() == ReadFile::MISSING && entry->second.size_bytes() != 0 &&
        !file.path().ends_with(".py")) ||
       (file.use() == ReadFile::READ && !HaveOneSizeAndTime(entry->second, file)));
  // A file server's clock can be ahead of the capture's.
  const auto is_same_version = [&](const proto::ProgramDescription::CapturedFile& captured) {
    return HaveOneSizeAndTime(captured, file) && file.update_time_ns() <= captured.change_time_ns();
  };
  if (!has_other_version && (file.update_time_ns() <= program.capture_time_ns() ||
                             std::ranges::any_of(program.captured_files(), is_same_version))) {
    return absl::OkStatus();
  }
  return MakeChangeError(file, kDetachmentText);
}

absl::Status ReadFileVersions::AddFile(const File& file, const std::string& boot_id) {
  Directory& directory = directories_[{file.is_local() ? boot_id : "",
                                       std::filesystem::path(file.path()).parent_path()}];
  File& first = directory.files.try_emplace(file.path(), file).first->second;
  if (!HaveOneVersion(first, file) || directory.LacksFile(file)) return MakeChangeError(file);
  if (first.use() == ReadFile::FOUND && file.use() == ReadFile::READ && file.is_current()) {
    first = file;
  }
  return absl::OkStatus();
}

absl::Status ReadFileVersions::AddLink(const proto::ReadFileList::Link& link,
                                       const std::string& boot_id,
                                       const proto::ProgramDescription& program) {
  File file;
  file.set_path(link.path());
  const auto [entry, is_new] = canonical_paths_.try_emplace(
      {link.is_local() ? boot_id : "", link.path()}, link.canonical_path());
  if (entry->second != link.canonical_path()) return MakeChangeError(file);
  if (!is_new || (link.is_local() && boot_id != program.capture_boot_id())) return absl::OkStatus();
  for (const auto& captured : program.captured_links()) {
    if (captured.path() == link.path() && captured.canonical_path() != link.canonical_path()) {
      return MakeChangeError(file, kDetachmentText);
    }
  }
  return absl::OkStatus();
}

absl::Status ReadFileVersions::AddListing(const proto::ReadFileList::Listing& listing,
                                          const std::string& boot_id) {
  Directory& directory = directories_[{listing.is_local() ? boot_id : "", listing.path()}];
  absl::flat_hash_set<uint32_t> hashes(listing.name_hashes().begin(), listing.name_hashes().end());
  if (directory.name_hashes.has_value()) {
    absl::erase_if(hashes, [&](uint32_t hash) { return !directory.name_hashes->contains(hash); });
    if (directory.listing_time_ns != listing.modification_time_ns()) {
      directory.listing_time_ns.reset();
    }
  } else {
    directory.listing_time_ns = listing.modification_time_ns();
  }
  directory.name_hashes = std::move(hashes);
  for (const auto& [path, file] : directory.files) {
    if (directory.LacksFile(file)) return MakeChangeError(file);
  }
  return absl::OkStatus();
}

absl::Status ReadFileVersions::AddTask(const std::string& serialized_list,
                                       const proto::ProgramDescription& program) {
  proto::ReadFileList list;
  if (!list.ParseFromString(serialized_list)) {
    return absl::DataLossError("the list of the files that a task has read is malformed");
  }
  for (const File& file : list.files()) {
    FF_RETURN_IF_ERROR(CompareWithCapture(file, list.boot_id(), program));
    FF_RETURN_IF_ERROR(AddFile(file, list.boot_id()));
  }
  for (const auto& link : list.links()) FF_RETURN_IF_ERROR(AddLink(link, list.boot_id(), program));
  for (const auto& listing : list.listings()) {
    FF_RETURN_IF_ERROR(AddListing(listing, list.boot_id()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
