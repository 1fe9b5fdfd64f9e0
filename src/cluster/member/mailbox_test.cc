#include "cluster/member/mailbox.h"

#include <gmock/gmock.h>

#include <random>

#include "base/test_support.h"

namespace flockfork {
namespace {

using testing::ElementsAre;

std::vector<std::string> TakeAll(Mailbox& mailbox) {
  std::vector<std::string> contents;
  while (mailbox.PeekMessage() != nullptr) contents.push_back(GetValue(mailbox.TakeMessage()).data);
  return contents;
}

class MailboxTest : public testing::Test {
 protected:
  static constexpr uint64_t kBufferBytes = 4 << 20;

  TemporaryDirectory root_;
  const std::unique_ptr<DataDirectory> directory_ =
      GetValue(DataDirectory::Open(root_.GetPath(), /*min_free_bytes=*/0));
  Admission admission_{{.memory_bytes = 1 << 30, .buffer_bytes = kBufferBytes},
                       [](uint64_t) {},
                       [] { return uint64_t{1} << 40; }};
  Mailbox mailbox_{admission_, *directory_};
};

TEST_F(MailboxTest, DropsRetransmissionsAlsoAfterTheOriginalIsTaken) {
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, "a"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, "a"));
  EXPECT_THAT(TakeAll(mailbox_), ElementsAre("a"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 2}, "b"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, "a"));
  EXPECT_THAT(TakeAll(mailbox_), ElementsAre("b"));
}

TEST_F(MailboxTest, DropsQueuedAndLateMessagesOfASupersededAttempt) {
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, "queued"));
  ASSERT_TRUE(mailbox_.AddMessage({2, 1, 1}, "sibling"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 2, 1}, "restarted"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 2}, "late"));
  EXPECT_THAT(TakeAll(mailbox_), ElementsAre("sibling", "restarted"));
}

TEST_F(MailboxTest, ReturnedMessageIsFirstAgainUnlessSuperseded) {
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, "a"));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 2}, "b"));
  mailbox_.ReturnMessage(GetValue(mailbox_.TakeMessage()));
  Message first = GetValue(mailbox_.TakeMessage());
  EXPECT_EQ(first.data, "a");
  mailbox_.SupersedeAttempts(1, 2);
  mailbox_.ReturnMessage(std::move(first));
  EXPECT_EQ(mailbox_.PeekMessage(), nullptr);
}

TEST_F(MailboxTest, FullMailboxRefusesOnlySourcesPastTheirAllowance) {
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, std::string(Mailbox::kSharedCapacityBytes, 'x')));
  EXPECT_FALSE(mailbox_.AddMessage({1, 1, 2}, "refused"));
  EXPECT_TRUE(mailbox_.AddMessage({2, 1, 1}, "accepted"));
  GetValue(mailbox_.TakeMessage());
  EXPECT_TRUE(mailbox_.AddMessage({1, 1, 2}, "retried"));
  EXPECT_THAT(TakeAll(mailbox_), ElementsAre("accepted", "retried"));
}

TEST_F(MailboxTest, OverflowKeepsTheOrderAndTheMemoryLimit) {
  std::minstd_rand generator(1);
  std::deque<std::pair<uint32_t, std::string>> expected;
  std::map<uint32_t, uint32_t> attempts;
  for (uint64_t step = 1; step <= 600 || !expected.empty(); ++step) {
    const uint32_t source_id = generator() % 3;
    if (step % 97 == 0) {
      mailbox_.SupersedeAttempts(source_id, ++attempts[source_id]);
      std::erase_if(expected, [&](const auto& entry) { return entry.first == source_id; });
    } else if (step <= 600 && generator() % 3 != 0) {
      const std::string data(generator() % 4 * 100'003, static_cast<char>(step));
      ASSERT_TRUE(mailbox_.AddMessage({source_id, attempts[source_id], step}, data));
      expected.emplace_back(source_id, data);
    } else if (!expected.empty()) {
      mailbox_.ReturnMessage(GetValue(mailbox_.TakeMessage()));
      const Message message = GetValue(mailbox_.TakeMessage());
      ASSERT_TRUE(std::pair(message.source_id, message.data) == expected.front()) << step;
      expected.pop_front();
    }
    ASSERT_LE(admission_.GetUsage().memory_bytes, kBufferBytes);
  }
  EXPECT_EQ(mailbox_.PeekMessage(), nullptr);
  EXPECT_EQ(admission_.GetUsage().memory_bytes, 0);
  EXPECT_TRUE(std::filesystem::is_empty(root_.GetPath() / "temporary"));
}

TEST_F(MailboxTest, ReadErrorOfTheOverflowFileIsReportedAndSkipsNoMessage) {
  const std::string data(kBufferBytes, 'x');
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, data));  // Fills the memory.
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 2}, data));
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 3}, "next"));
  GetValue(mailbox_.TakeMessage());
  ASSERT_FALSE(std::filesystem::is_empty(root_.GetPath() / "temporary"));
  const std::filesystem::path path =
      *std::filesystem::directory_iterator(root_.GetPath() / "temporary");
  const std::filesystem::path copy_path = root_.GetPath() / "copy";
  std::filesystem::copy_file(path, copy_path);
  for (const size_t size_bytes : {sizeof(MessageHeader) + data.size(), data.size()}) {
    std::filesystem::resize_file(path, size_bytes);
    EXPECT_EQ(mailbox_.TakeMessage().status().code(), absl::StatusCode::kDataLoss);
  }
  std::filesystem::copy_file(copy_path, path, std::filesystem::copy_options::overwrite_existing);
  EXPECT_TRUE(TakeAll(mailbox_) == std::vector<std::string>({data, "next"}));
}

TEST_F(MailboxTest, TakesOneMessageAtATimeWhenOthersHaveFilledMemoryAndDisk) {
  const std::string data(kBufferBytes, 'x');
  ASSERT_TRUE(mailbox_.AddMessage({1, 1, 1}, data));
  EXPECT_EQ(admission_.GetUsage().memory_bytes, kBufferBytes);

  const auto full_directory = GetValue(DataDirectory::Open(root_.GetPath() / "full", UINT64_MAX));
  Mailbox other(admission_, *full_directory);
  ASSERT_TRUE(other.AddMessage({1, 1, 1}, data));
  EXPECT_FALSE(other.HasSpace(1, data.size()));
  EXPECT_FALSE(other.AddMessage({1, 1, 2}, data));
  GetValue(other.TakeMessage());
  EXPECT_TRUE(other.HasSpace(1, data.size()));
  EXPECT_TRUE(other.AddMessage({1, 1, 2}, data));
}

}  // namespace
}  // namespace flockfork
