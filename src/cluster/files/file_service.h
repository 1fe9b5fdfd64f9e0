#pragma once

#include <memory>

#include "base/status.h"
#include "proto/control.pb.h"
#include "proto/descriptor.pb.h"
#include "proto/files.pb.h"

namespace grpc {
class Service;
}

namespace flockfork {

class ChannelPool;
class DataDirectory;
class FileOrigin;
class GenerationFiles;
struct DaemonConfig;

// Connects the file views and sources of this host to those of the others. Thread-safe.
class FileService {
 public:
  // The arguments must outlive this object, and this object its generations.
  FileService(const DaemonConfig& config, const proto::HostReference& this_host,
              const DataDirectory& data_directory, ChannelPool& channels);
  ~FileService();

  // `origin` is null except on the host that launches the generation.
  std::shared_ptr<GenerationFiles> OpenGeneration(const proto::GenerationSpec& spec,
                                                  const proto::Descriptor& descriptor,
                                                  std::shared_ptr<FileOrigin> origin);

  // Works as DetachedReaders::AnswerQuery on `host`.
  absl::StatusOr<proto::FileResult> ReadOriginFile(const proto::HostReference& host,
                                                   const proto::OriginFileRequest& request);

  // Identifies this host's data directory, whatever name the host has.
  const std::string& GetOriginId() const;

  grpc::Service& GetRpcService();

 private:
  class Server;
  const std::unique_ptr<Server> server_;
};

}  // namespace flockfork
