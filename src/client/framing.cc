#include "client/framing.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>

#include "base/socket_io.h"
#include "base/status.h"
#include "proto/admin.pb.h"

namespace flockfork {
absl::StatusOr<UniqueFd> ConnectToDaemon(const std::string& socket_path) {
  UniqueFd connection;
  const int error = ConnectUnixSocket(socket_path.c_str(), connection);
  if (error == 0) return connection;
  return absl::UnavailableError(absl::StrCat(
      absl::ErrnoToStatus(-error, "no flockforkd listens on " + socket_path).message(),
      "; start it with `systemctl start flockforkd`, or set FLOCKFORK_POOL and run `flockfork "
      "local up`; in a container, bind the socket's directory"));
}

absl::Status SendDataFrame(int socket_fd, EncodedChunk chunk) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedWireType = 2;
  const std::span<const std::byte> data = chunk.data;
  const uint32_t field_number = chunk.is_compressed
                                    ? proto::AdminResponse::kCompressedDataFieldNumber
                                    : proto::AdminResponse::kDataFieldNumber;
  std::array<uint8_t, 16> header{};
  uint8_t* const field = &header[sizeof(uint32_t)];
  uint8_t* end =
      CodedOutputStream::WriteTagToArray(field_number << 3 | kLengthDelimitedWireType, field);
  end = CodedOutputStream::WriteVarint32ToArray(data.size(), end);
  CodedOutputStream::WriteLittleEndian32ToArray(end - field + data.size(), header.data());
  FF_RETURN_IF_ERROR(ToTransferStatus(SendAll(socket_fd, header.data(), end - header.data())));
  return ToTransferStatus(SendAll(socket_fd, data.data(), data.size()));
}

}  // namespace flockfork
