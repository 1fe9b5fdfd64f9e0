#include "map/job/pipe_writers.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "system/process_list.h"

namespace flockfork {
namespace {

std::vector<int> ListEntries(pid_t pid, absl::string_view name) {
  return ListProcDirectory(pid, name).value_or(std::vector<int>());
}

// `mode` is S_IRUSR, S_IWUSR, or 0 for O_PATH. Standard error carries no records.
PipeNames ListOpenFiles(pid_t pid, mode_t mode) {
  PipeNames names;
  for (const int fd : ListEntries(pid, "fd")) {
    const std::string entry = absl::StrCat("fd/", fd);
    struct stat status {};
    if (fd != STDERR_FILENO && lstat(GetProcPath(pid, entry).c_str(), &status) == 0 &&
        (mode == 0 ? (status.st_mode & S_IRWXU) == 0 : (status.st_mode & mode) != 0)) {
      names.insert(ReadProcLink(pid, entry).value_or(""));
    }
  }
  return names;
}

bool HasOpenPipe(pid_t pid, mode_t mode, const PipeNames& pipes) {
  return std::ranges::any_of(ListOpenFiles(pid, mode),
                             [&pipes](const std::string& name) { return pipes.contains(name); });
}

bool WritesToPipes(pid_t pid, const PipeNames& pipes) { return HasOpenPipe(pid, S_IWUSR, pipes); }

bool NamesFifo(pid_t pid, const PipeNames& pipes) {
  const std::string arguments = ReadProcFile(pid, "cmdline").value_or("");
  std::vector<absl::string_view> words;
  for (const absl::string_view argument : absl::StrSplit(arguments, absl::ByChar('\0'))) {
    words.push_back(argument);
    const size_t separator_index = argument.find('=');  // As in --option=PATH.
    if (separator_index != absl::string_view::npos) {
      words.push_back(argument.substr(separator_index + 1));
    }
  }
  for (const absl::string_view word : words) {
    const std::filesystem::path path =
        std::filesystem::path(GetProcPath(pid, "cwd")) / std::string(word);
    // The comparison of the names spares the file systems of all other arguments.
    const auto is_named = [&path](const std::filesystem::path& fifo_path) {
      std::error_code error;
      return fifo_path.is_absolute() && fifo_path.filename() == path.filename() &&
             canonical(path, error) == fifo_path;
    };
    if (std::ranges::any_of(pipes, is_named)) return true;
  }
  return false;
}

// Adds the anonymous pipes from which the writers of `pipes` read. A process that writes an
// anonymous pipe through another descriptor than its standard output can drive several unrelated
// jobs.
void AddUpstreamPipes(PipeNames& pipes) {
  for (const pid_t pid : FindProcesses([&](pid_t pid) { return WritesToPipes(pid, pipes); })) {
    const auto is_known_fifo = [&pipes](const std::string& name) {
      return name.starts_with('/') && pipes.contains(name);
    };
    PipeNames names;
    if (pipes.contains(ReadProcLink(pid, "fd/1").value_or(""))) {
      names = ListOpenFiles(pid, S_IRUSR);
    } else if (std::ranges::any_of(ListOpenFiles(pid, S_IWUSR), is_known_fifo)) {
      names = {ReadProcLink(pid, "fd/0").value_or("")};
    }
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("pipe:"); });
    pipes.merge(names);
  }
}

bool IsQueued(pid_t pid) {
  return std::ranges::any_of(ListEntries(pid, "task"), [](pid_t tid) {
    return ReadProcFile(tid, "comm").value_or("").starts_with(kQueuedThreadName);
  });
}

std::vector<pid_t> ListOtherCommands() {
  const std::string command_name = ReadProcFile(getpid(), "comm").value_or("");
  return FindProcesses([&command_name](pid_t pid) {
    return pid != getpid() && ReadProcFile(pid, "comm").value_or("") == command_name;
  });
}

}  // namespace

bool HasWritingCommand(const PipeNames& pipes) {
  return std::ranges::any_of(ListOtherCommands(),
                             [&pipes](pid_t pid) { return WritesToPipes(pid, pipes); });
}

bool HasQueuedWritingCommand(PipeNames pipes) {
  std::vector<pid_t> queued_pids = ListOtherCommands();
  std::erase_if(queued_pids, std::not_fn(IsQueued));
  if (queued_pids.empty()) return false;
  for (size_t pipe_count = 0; std::exchange(pipe_count, pipes.size()) != pipes.size();) {
    AddUpstreamPipes(pipes);
  }
  return std::ranges::any_of(queued_pids, [&pipes](pid_t pid) {
    return WritesToPipes(pid, pipes) || HasOpenPipe(pid, /*mode=*/0, pipes) ||
           NamesFifo(pid, pipes);
  });
}

}  // namespace flockfork
