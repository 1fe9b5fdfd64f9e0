// A program that frees its index at exit writes to tens of thousands of pages that the host's
// processes share, which can cost more than its task. So in a task's process the shim's free(3)
// ignores blocks that glibc allocated before the fork. See journal/map-exit-cost.md.
#pragma once

namespace flockfork {

// Called in each task's process. Has no effect if the program uses another allocator.
void RetainInheritedBlocks();

}  // namespace flockfork
