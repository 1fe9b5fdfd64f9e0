// Output descriptors that the process has inherited, such as the file of `time -o` or the pipe by
// which `micromamba run` notices an exit. They fail a job only if a task writes to them.
#pragma once

#include <string>
#include <vector>

namespace flockfork {

struct LauncherDescriptor {
  int fd = -1;
  std::string target;  // Of GetDescriptorTarget.
  bool is_pipe = false;
};

// Called before the process opens its first file.
void RecordLauncherDescriptors();

// Called at the fork point. If `fd` is such a descriptor and still leads to its file or pipe, adds
// it to the result of GetLauncherDescriptors and returns true.
bool ClaimLauncherDescriptor(int fd);

const std::vector<LauncherDescriptor>& GetLauncherDescriptors();

}  // namespace flockfork
