#pragma once

#include <memory>

#include "files/source/file_source.h"
#include "files/standby_copy.h"
#include "files/view/file_view.h"

namespace flockfork {

// One host's part in serving the files of one generation's parent. Thread-safe.
class GenerationFiles {
 public:
  // `origin` is null except on the host that launches the generation.
  GenerationFiles(const FileClient::Options& options, const ViewHost& host,
                  const proto::Descriptor& descriptor, std::shared_ptr<FileOrigin> origin);
  ~GenerationFiles() { client_.StopFetching(); }

  FileView& GetView() { return view_; }

  // Does not block.
  template <typename Hosts>
  void UpdateGroup(const Hosts& servers, const Hosts& receivers) {
    std::vector<proto::HostReference> hosts(servers.begin(), servers.end());
    hosts.insert(hosts.end(), receivers.begin(), receivers.end());
    client_.SetHosts(std::move(hosts), /*asks_this_host=*/source_ != nullptr);
  }
  // Makes this host a standby. Returns whether clones could start from it.
  bool PrepareStandby(const proto::Descriptor& descriptor) {
    return !view_.HasServedMounts(descriptor) || standby_copy_.ContinueCopy();
  }

  // The calls of other hosts.
  proto::FileReply AnswerQueries(const proto::FileRequest& request);
  proto::AnswerLogReply ReadAnswerLog(uint64_t first_index);

 private:
  const std::unique_ptr<FileSource> source_;
  FileClient client_;
  FileView view_;
  StandbyCopy standby_copy_{client_};
};

}  // namespace flockfork
