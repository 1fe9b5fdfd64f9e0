#pragma once

namespace flockfork {

// Call it for each file that the program opens before its fork point. Keeps kIndexIdVariable equal
// to the size and a hash of the name of the largest one that any process of the command has read.
void UpdateIndexId(int directory_fd, const char* path, int flags);

}  // namespace flockfork
