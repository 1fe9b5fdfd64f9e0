#pragma once

#include <unistd.h>

#include <utility>

namespace flockfork {

// Owns one file descriptor. Move-only, and free of dependencies so that libflockfork can use it.
class UniqueFd {
 public:
  UniqueFd() = default;
  explicit UniqueFd(int fd) : fd_(fd) {}
  UniqueFd(UniqueFd&& other) noexcept : fd_(other.Release()) {}
  UniqueFd& operator=(UniqueFd&& other) noexcept {
    Reset(other.Release());
    return *this;
  }
  ~UniqueFd() { Reset(); }

  int Get() const { return fd_; }
  bool IsValid() const { return fd_ >= 0; }
  [[nodiscard]] int Release() { return std::exchange(fd_, -1); }
  void Reset(int fd = -1) {
    if (const int old_fd = std::exchange(fd_, fd); old_fd >= 0) close(old_fd);
  }

 private:
  int fd_ = -1;
};

}  // namespace flockfork
