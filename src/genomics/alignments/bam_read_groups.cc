#include "genomics/alignments/bam_read_groups.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <set>

#include "genomics/alignments/encoder_process.h"

namespace flockfork {

absl::StatusOr<std::vector<std::string>> ListBamReadGroups(std::span<const std::string> paths) {
  EncodingRequest request;
  request.set_prints_read_groups(true);
  std::vector<std::string> lines;
  std::set<std::string> known_lines;
  for (const std::string& path : paths) {
    UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsValid()) return MakeErrnoError("cannot open input %s", path);
    const absl::StatusOr<std::string> text = RunEncoder(request, std::move(file));
    FF_RETURN_IF_ERROR(AddContext(text.status(), path));
    for (const absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) {
      if (known_lines.emplace(line).second) lines.emplace_back(line);
    }
  }
  return lines;
}

}  // namespace flockfork
