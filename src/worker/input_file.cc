#include "worker/input_file.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/file_io.h"
#include "worker/input_pipe.h"

namespace flockfork {

absl::StatusOr<int> InputFile::OpenFile() {
  if (!file_.IsValid()) {
    file_.Reset(memfd_create("flockfork-input", MFD_CLOEXEC));
    if (!file_.IsValid()) return MakeErrnoError("cannot create the file of a task's input");
    FF_RETURN_IF_ERROR(WriteFully(file_.Get(), std::as_bytes(std::span(text_))));
  }
  UniqueFd reader(open(absl::StrCat("/proc/self/fd/", file_.Get()).c_str(), O_RDONLY | O_CLOEXEC));
  const timespec times[] = {{}, {.tv_nsec = UTIME_OMIT}};  // Any access replaces this access time.
  if (!reader.IsValid() || futimens(file_.Get(), times) != 0) {
    return MakeErrnoError("cannot open the file of a task's input");
  }
  return readers_.emplace_back(std::move(reader)).Get();
}

int64_t InputFile::CountPasses() const {
  return std::ranges::count_if(readers_, [this](const UniqueFd& reader) {
    return text_.empty() ||
           std::cmp_greater(lseek(reader.Get(), 0, SEEK_CUR), FindLastRecordOffset(text_));
  });
}

bool InputFile::HasRandomAccess() const {
  struct stat status {};
  return !readers_.empty() && lseek(readers_.back().Get(), 0, SEEK_CUR) == 0 &&
         fstat(file_.Get(), &status) == 0 && status.st_atime != 0;
}

}  // namespace flockfork
