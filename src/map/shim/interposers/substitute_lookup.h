// Makes a substitute look like a regular file of the input's size. Each function takes the result
// of a call for `path`, and returns the result that the program gets.
#pragma once

#include <fcntl.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "map/shim/shim.h"
#include "protocol/map/substitute_path.h"

namespace flockfork {

// Returns null unless the call `has_failed` because `path` is a substitute.
inline const ShimInput* FindFailedSubstitute(bool has_failed, int directory_fd, const char* path) {
  const ShimInput* input = nullptr;
  if (has_failed && errno == ENOENT) {
    CallShim([&](Shim& shim) { input = shim.InterceptMissingPath(directory_fd, path); });
  }
  return input;
}

inline int CompleteStat(int result, int directory_fd, const char* path, struct stat* status) {
  const ShimInput* const input = FindFailedSubstitute(result != 0, directory_fd, path);
  if (input == nullptr) return result;
  *status = DescribeSubstitute(input->inode, input->size_bytes);
  return 0;
}

inline int CompleteStat(int result, int directory_fd, const char* path, struct statx* status) {
  struct stat fields {};
  if (result == 0 || CompleteStat(result, directory_fd, path, &fields) != 0) return result;
  *status = ConvertToStatx(fields);
  return 0;
}

inline int CompleteAccess(int64_t result, int directory_fd, const char* path, int mode) {
  if (FindFailedSubstitute(result != 0, directory_fd, path) == nullptr)
    return static_cast<int>(result);
  errno = EACCES;
  return (mode & (W_OK | X_OK)) == 0 ? 0 : -1;
}

inline ssize_t CompleteReadLink(ssize_t result, const char* path) {
  // jemalloc reads a missing link before it can allocate, and so before the shim can be created.
  const bool has_failed =
      result < 0 && errno == ENOENT && strstr(path, kSubstituteNamePrefix) != nullptr;
  if (FindFailedSubstitute(has_failed, AT_FDCWD, path) != nullptr) errno = EINVAL;
  return result;
}

inline char* CompleteRealPath(char* result, const char* path, char* buffer) {
  const ShimInput* const input = FindFailedSubstitute(result == nullptr, AT_FDCWD, path);
  if (input == nullptr) return result;
  const char* const real_path = input->absolute_path.c_str();
  return buffer == nullptr ? strdup(real_path) : strncpy(buffer, real_path, PATH_MAX);
}

}  // namespace flockfork
