// Pipes and socket pairs that are internal to a guest.
#pragma once

#include <map>
#include <span>

#include "checkpoint/files/guest_file.h"

namespace flockfork {

using ChannelEnds = std::map<const GuestFile*, proto::OpenFile::ChannelEnd>;

// Adds to `descriptor` each pipe and unnamed socket pair whose other end is among `files` too or is
// closed, with its unread data, which stays unread. Returns the files that are ends of these.
// May move the calling thread into the guest's network namespace.
absl::StatusOr<ChannelEnds> DescribeChannels(std::span<const GuestFile> files,
                                             proto::Descriptor& descriptor);

// Whether `file` is the socket of an API call: connected to this daemon, or about to be.
bool IsDaemonConnection(const GuestFile& file);

}  // namespace flockfork
