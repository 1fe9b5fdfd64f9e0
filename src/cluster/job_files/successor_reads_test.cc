#include "cluster/job_files/successor_reads.h"

#include <gmock/gmock.h>

#include <set>

namespace flockfork {
namespace {

constexpr uint64_t kFirstFileId = 100;
constexpr uint64_t kFileCount = 64;

// Each byte of a file is its ID.
class SuccessorReadTest : public testing::Test {
 protected:
  SuccessorReadTest() {
    for (uint64_t file_id = kFirstFileId; file_id < kFirstFileId + kFileCount; ++file_id) {
      files_["a"].insert(file_id);
      request_.mutable_read()->add_file_ids(file_id);
      request_.mutable_read()->add_offsets(0);
      request_.mutable_read()->add_sizes(file_id % 3 + 1);
      expected_data_.append(file_id % 3 + 1, static_cast<char>(file_id));
    }
  }

  void DrainHost(const std::string& host_name, const std::vector<std::string>& names) {
    successors_[host_name] = names;
    for (const uint64_t file_id : files_.at(host_name)) {
      files_[GetFileSuccessor(host_name, file_id, names)].insert(file_id);
    }
  }

  // Returns the data or the error's message.
  std::string ReadFiles() const {
    const auto call_host = [this](const std::string& name, const proto::JobFileRequest& request,
                                  TimePoint /*deadline*/, proto::JobFileReply& reply) {
      if (!files_.contains(name)) return absl::UnavailableError(name + " is down");
      for (int index = 0; index < request.read().file_ids_size(); ++index) {
        const uint64_t file_id = request.read().file_ids(index);
        if (!files_.at(name).contains(file_id)) reply.add_missing_file_ids(file_id);
        reply.mutable_data()->append(request.read().sizes(index), static_cast<char>(file_id));
      }
      if (!reply.missing_file_ids().empty()) reply.clear_data();
      return absl::OkStatus();
    };
    proto::JobFileReply reply;
    const absl::Status status =
        ReadFromSuccessorsOrHost(successors_, "a", request_, Clock::now() + 1s, call_host, reply);
    return status.ok() ? reply.data() : std::string(status.message());
  }

  std::map<std::string, std::set<uint64_t>> files_;  // By host that is up.
  SuccessorMap successors_;
  proto::JobFileRequest request_;
  std::string expected_data_;
};

TEST_F(SuccessorReadTest, FilesSpreadOverTheSuccessorsAndTheirSuccessors) {
  DrainHost("a", {"b", "c", "d"});
  for (const char* name : {"b", "c", "d"}) EXPECT_GE(files_[name].size(), kFileCount / 6);
  files_.erase("a");
  EXPECT_EQ(ReadFiles(), expected_data_);
  DrainHost("b", {"c", "e"});
  EXPECT_THAT(files_["e"].size(), testing::AllOf(testing::Gt(0), testing::Lt(files_["b"].size())));
  files_.erase("b");
  EXPECT_EQ(ReadFiles(), expected_data_);
  files_.erase("e");
  EXPECT_EQ(ReadFiles(), "a is down");
}

TEST_F(SuccessorReadTest, HostServesTheFilesThatItHasNotCopiedYet) {
  DrainHost("a", {"b", "c"});
  files_.erase("a");
  successors_["b"] = {"c", "d"};
  EXPECT_EQ(ReadFiles(), expected_data_);
}

TEST_F(SuccessorReadTest, CycleOfSuccessorsEnds) {
  successors_ = {{"a", {"b"}}, {"b", {"a"}}};
  EXPECT_EQ(ReadFiles(), expected_data_);
}

TEST_F(SuccessorReadTest, RemovalOfASuccessorMovesOnlyItsFiles) {
  DrainHost("a", {"b", "c", "d"});
  const std::vector<std::string> names = {"b", "d"};
  for (const std::string& name : names) {
    for (const uint64_t file_id : files_[name]) {
      EXPECT_EQ(GetFileSuccessor("a", file_id, names), name);
    }
  }
}

}  // namespace
}  // namespace flockfork
