#include "files/generation_files.h"

namespace flockfork {

GenerationFiles::GenerationFiles(const FileClient::Options& options, const ViewHost& host,
                                 const proto::Descriptor& descriptor,
                                 std::shared_ptr<FileOrigin> origin)
    : source_(origin != nullptr ? std::make_unique<FileSource>(std::move(origin), descriptor)
                                : nullptr),
      client_(options),
      view_(host, client_) {}

proto::FileReply GenerationFiles::AnswerQueries(const proto::FileRequest& request) {
  if (source_ != nullptr) return source_->AnswerQueries(request);
  proto::FileReply reply;
  for (const proto::FileRequest::Item& item : request.items()) {
    proto::FileResult& result = *reply.add_results();
    absl::StatusOr<FileClient::Result> found = client_.FindResult(item.query());
    if (!found.ok()) {
      result = ToFileResult(found.status());
      continue;
    }
    *result.mutable_answer() = *found->answer;
    if (item.needs_data() && !found->data.empty()) result.set_data(std::move(found->data));
  }
  return reply;
}

proto::AnswerLogReply GenerationFiles::ReadAnswerLog(uint64_t first_index) {
  return source_ != nullptr ? source_->ReadAnswerLog(first_index)
                            : client_.GetAnswers().ReadLog(first_index);
}

}  // namespace flockfork
