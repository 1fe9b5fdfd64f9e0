#include "genomics/reads/payload_spool.h"

#include "base/file_io.h"
#include "base/spool_file.h"

namespace flockfork {
namespace {

// `store_part` takes the index of a part without a FileOrigin.
absl::StatusOr<StoredPayload> StoreParts(
    const TaskPayload& payload,
    const std::function<absl::StatusOr<StoredExtent>(size_t)>& store_part) {
  StoredPayload extents;
  for (size_t index = 0; index < payload.parts.size(); ++index) {
    const std::string_view part = payload.parts[index];
    const FileOrigin* const origin =
        index < payload.owners.size() ? FindFileOrigin(payload.owners[index]) : nullptr;
    if (origin != nullptr) {
      extents.push_back({origin->read_range, origin->GetFileOffset(part), part.size()});
    } else {
      FF_ASSIGN_OR_RETURN(extents.emplace_back(), store_part(index));
    }
  }
  return extents;
}

}  // namespace

absl::StatusOr<StoredPayload> PayloadSpool::StorePayload(const TaskPayload& payload) {
  return StoreParts(payload, [&](size_t index) { return AppendToFile(payload.parts[index]); });
}

absl::StatusOr<StoredExtent> PayloadSpool::AppendToFile(std::string_view bytes) {
  if (!file_.IsValid()) {
    FF_ASSIGN_OR_RETURN(file_, CreateSpoolFile());
  }
  FF_RETURN_IF_ERROR(AddContext(WriteToSpoolFile(file_.Get(), bytes),
                                "--sort cannot write to TMPDIR or /var/tmp on this host"));
  const auto read_range = [fd = file_.Get()](uint64_t offset, std::span<char> buffer) {
    return ReadFullyAt(fd, offset, std::as_writable_bytes(buffer));
  };
  return StoredExtent{read_range, std::exchange(file_bytes_, file_bytes_ + bytes.size()),
                      bytes.size()};
}

StoredPayload RetainPayload(const TaskPayload& payload) {
  return *StoreParts(payload, [&payload](size_t index) {
    const SharedBytes part{payload.parts[index], payload.owners.at(index)};
    const auto read_range = [part](uint64_t offset, std::span<char> buffer) {
      return part.bytes.copy(buffer.data(), buffer.size(), offset);
    };
    return StoredExtent{read_range, 0, part.bytes.size()};
  });
}

uint64_t CountStoredBytes(const StoredPayload& payload) {
  uint64_t size_bytes = 0;
  for (const StoredExtent& extent : payload) size_bytes += extent.size;
  return size_bytes;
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
