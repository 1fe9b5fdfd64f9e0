#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/job_calls.pb.h"

namespace flockfork {

// A process of `flockfork run-job`. It assumes the credentials of its order before anything else,
// and exits when its socket closes. The destructor kills it.
class ControllerProcess {
 public:
  static absl::StatusOr<std::unique_ptr<ControllerProcess>> Start(
      const std::string& guest_socket_path, const proto::ControllerOrder& order);
  ~ControllerProcess();

  pid_t GetPid() const { return pid_; }
  int GetSocketFd() const { return socket_.Get(); }
  // The random name of its standard output, which only a process that may trace it can read.
  const std::string& GetLogName() const { return log_name_; }
  // Returns the end of its standard output and error.
  std::string ReadLogTail() const;

 private:
  ControllerProcess() = default;
  static absl::StatusOr<std::unique_ptr<ControllerProcess>> SpawnProcess(
      const std::string& guest_socket_path);

  pid_t pid_ = 0;
  bool may_create_uploads_ = false;
  UniqueFd socket_;
  UniqueFd log_;
  std::string log_name_;
};

}  // namespace flockfork
