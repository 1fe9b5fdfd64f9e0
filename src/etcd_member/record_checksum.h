// The checksum of a record in etcd, whose database has none. docs/stored-formats.md describes it.
#pragma once

#include <string>
#include <string_view>

namespace flockfork {

// Returns the value to store under `key`. The checksum is a first occurrence of the field
// format_version, which the record's own overrides. So releases before 0.5 read the record, and
// drop the checksum if they rewrite it.
std::string PrependChecksum(std::string_view key, std::string_view record);

// `value` need not be a record.
bool HasChecksum(std::string_view value);
// Returns false if `value` has no checksum.
bool HasWrongChecksum(std::string_view key, std::string_view value);

}  // namespace flockfork
