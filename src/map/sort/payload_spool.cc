#include "map/sort/payload_spool.h"

#include "base/file_io.h"
#include "map/input/spool_file.h"

namespace flockfork {

absl::StatusOr<StoredPayload> PayloadSpool::StorePayload(const TaskPayload& payload) {
  StoredPayload extents;
  for (size_t index = 0; index < payload.parts.size(); ++index) {
    const std::string_view part = payload.parts[index];
    const FileOrigin* const origin =
        index < payload.owners.size() ? FindFileOrigin(payload.owners[index]) : nullptr;
    if (origin != nullptr) {
      extents.push_back({origin->read_range, origin->GetFileOffset(part), part.size()});
    } else {
      FF_ASSIGN_OR_RETURN(extents.emplace_back(), AppendToFile(part));
    }
  }
  return extents;
}

absl::StatusOr<StoredExtent> PayloadSpool::AppendToFile(std::string_view bytes) {
  if (!file_.IsValid()) {
    FF_ASSIGN_OR_RETURN(file_, CreateSpoolFile());
  }
  FF_RETURN_IF_ERROR(AddContext(WriteFully(file_.Get(), std::as_bytes(std::span(bytes))),
                                "--sort cannot write to TMPDIR or /var/tmp on this host"));
  const auto read_range = [fd = file_.Get()](uint64_t offset, std::span<char> buffer) {
    return ReadFullyAt(fd, offset, std::as_writable_bytes(buffer));
  };
  return StoredExtent{read_range, std::exchange(file_bytes_, file_bytes_ + bytes.size()),
                      bytes.size()};
}

absl::StatusOr<std::string> LoadPayload(const StoredPayload& payload) {
  std::string bytes;
  for (const StoredExtent& extent : payload) {
    bytes.resize(bytes.size() + extent.size);
    FF_ASSIGN_OR_RETURN(const size_t byte_count,
                        extent.read_range(extent.offset, std::span(bytes).last(extent.size)));
    if (byte_count != extent.size) {
      return absl::DataLossError(absl::StrCat("the file is truncated at offset ", extent.offset));
    }
  }
  return bytes;
}

}  // namespace flockfork
