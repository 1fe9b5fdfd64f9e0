#pragma once

#include <string_view>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Describes the listing that the description of the directory `fd` has read up to `offset`. Does
// not move that offset. The result is empty if the offset is valid only for that description.
proto::DirectoryStream DescribeDirectoryStream(int fd, int64_t offset);

// The term of one name in DirectoryStream.remaining_digest.
uint64_t HashEntryName(std::string_view name);

}  // namespace flockfork
