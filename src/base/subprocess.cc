#include "base/subprocess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/text_file.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr absl::string_view kExecutionErrorPayload = "flockfork/execution-error";
constexpr int kNotExecutableExitStatus = 126;
constexpr int kNotFoundExitStatus = 127;

std::vector<char*> MakeArgumentPointers(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::string GetFdPath(const UniqueFd& fd) { return absl::StrCat("/proc/self/fd/", fd.Get()); }

}  // namespace

absl::StatusOr<std::filesystem::path> FindProgram(const std::string& name) {
  const char* search_path = std::getenv("PATH");
  std::error_code error;
  const std::string directories =
      absl::StrCat(std::filesystem::read_symlink("/proc/self/exe", error).parent_path().string(),
                   ":", search_path != nullptr ? search_path : "", ":/usr/bin:/usr/sbin:/sbin");
  for (const absl::string_view directory : absl::StrSplit(directories, ':', absl::SkipEmpty())) {
    const std::filesystem::path path = std::filesystem::path(std::string(directory)) / name;
    if (std::filesystem::is_regular_file(path, error) && access(path.c_str(), X_OK) == 0) {
      return std::filesystem::absolute(path);
    }
  }
  return absl::NotFoundError(absl::StrFormat(
      "the program %s is not installed; `flockfork doctor` names its package", name));
}

absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments,
                                       std::string_view input) {
  FF_ASSIGN_OR_RETURN(const StartedProgram program, StartProgram(arguments, input));
  return WaitForProgram(program);
}

absl::StatusOr<StartedProgram> StartProgram(const std::vector<std::string>& arguments,
                                            std::string_view input) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path program, FindProgram(arguments.at(0)));
  // Unlike pipes, memory files cannot fill up and deadlock the two processes.
  std::array<UniqueFd, 3> streams;
  for (UniqueFd& stream : streams) {
    stream.Reset(memfd_create("stream", MFD_CLOEXEC));
    if (!stream.IsValid()) return MakeErrnoError("memfd_create failed");
  }
  FF_RETURN_IF_ERROR(WriteTextFile(GetFdPath(streams[STDIN_FILENO]), input));

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, streams[fd].Get(), fd);
  }
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, program.c_str(), &actions, nullptr,
                                       MakeArgumentPointers(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return absl::ErrnoToStatus(error_number, program.string());
  return StartedProgram{pid, absl::StrJoin(arguments, " "), std::move(streams)};
}

absl::StatusOr<std::string> WaitForProgram(const StartedProgram& program) {
  const auto& [pid, command, streams] = program;
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) < 0) {
    return MakeErrnoError("waitpid for `%s` failed", command);
  }
  if (wait_status == 0) return ReadTextFile(GetFdPath(streams[STDOUT_FILENO]));
  FF_ASSIGN_OR_RETURN(const std::string errors, ReadTextFile(GetFdPath(streams[STDERR_FILENO])));
  return absl::UnknownError(
      absl::StrFormat("`%s` failed: %s", command, absl::StripAsciiWhitespace(errors)));
}

absl::Status ExecuteProgram(const std::vector<std::string>& arguments) {
  execvp(arguments.at(0).c_str(), MakeArgumentPointers(arguments).data());
  absl::Status error = MakeErrnoError("cannot execute %s", arguments[0]);
  error.SetPayload(kExecutionErrorPayload, absl::Cord());
  return error;
}

int GetExitStatus(const absl::Status& error) {
  if (!error.GetPayload(kExecutionErrorPayload).has_value()) return EXIT_FAILURE;
  return absl::IsNotFound(error) ? kNotFoundExitStatus : kNotExecutableExitStatus;
}

std::string DescribeWaitStatus(int wait_status) {
  if (WIFEXITED(wait_status)) return absl::StrCat("exited with status ", WEXITSTATUS(wait_status));
  const char* description = sigdescr_np(WTERMSIG(wait_status));
  return absl::StrFormat("terminated by signal %d (%s)", WTERMSIG(wait_status),
                         description != nullptr ? description : "real-time signal");
}

}  // namespace flockfork
