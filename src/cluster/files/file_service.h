#pragma once

#include <memory>

#include "proto/control.pb.h"
#include "proto/descriptor.pb.h"

namespace grpc {
class Service;
}

namespace flockfork {

class ChannelPool;
class DataDirectory;
class GenerationFiles;
struct DaemonConfig;
struct FileRoots;

// Connects the file views and sources of this host to those of the others. Thread-safe.
class FileService {
 public:
  // The arguments must outlive this object, and this object its generations.
  FileService(const DaemonConfig& config, const proto::HostReference& this_host,
              const DataDirectory& data_directory, ChannelPool& channels);
  ~FileService();

  // `roots` is null except on the parent's host.
  std::shared_ptr<GenerationFiles> OpenGeneration(const proto::GenerationSpec& spec,
                                                  const proto::Descriptor& descriptor,
                                                  std::shared_ptr<const FileRoots> roots);

  grpc::Service& GetRpcService();

 private:
  class Server;
  const std::unique_ptr<Server> server_;
};

}  // namespace flockfork
