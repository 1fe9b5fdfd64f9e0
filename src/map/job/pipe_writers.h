// Finds, in procfs, the other `flockfork` processes that write to this process's pipes. No job's
// record names its process or its merged files.
#pragma once

#include <set>
#include <string>

namespace flockfork {

// The name of a thread that exists only while the fork of its process waits for hosts.
inline constexpr char kQueuedThreadName[] = "ff-map-queued";

// Targets of links in /proc/PID/fd: "pipe:[INODE]", or the path of a FIFO.
using PipeNames = std::set<std::string>;

bool HasWritingCommand(const PipeNames& pipes);

// Whether a command whose fork is queued writes to `pipes`, also through filters. One that
// has not opened a FIFO yet counts if that is one of its merged files or arguments.
bool HasQueuedWritingCommand(PipeNames pipes);

}  // namespace flockfork
