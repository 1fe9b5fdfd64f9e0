#include "cluster/member/mailbox.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

using testing::ElementsAre;

std::vector<std::string> TakeAll(Mailbox& mailbox) {
  std::vector<std::string> contents;
  while (mailbox.PeekMessage() != nullptr) contents.push_back(mailbox.TakeMessage().data);
  return contents;
}

TEST(MailboxTest, DropsRetransmissionsAlsoAfterTheOriginalIsTaken) {
  Mailbox mailbox;
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, "a"}));
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, "a"}));
  EXPECT_THAT(TakeAll(mailbox), ElementsAre("a"));
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 2, "b"}));
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, "a"}));
  EXPECT_THAT(TakeAll(mailbox), ElementsAre("b"));
}

TEST(MailboxTest, DropsQueuedAndLateMessagesOfASupersededAttempt) {
  Mailbox mailbox;
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, "queued"}));
  ASSERT_TRUE(mailbox.AddMessage({2, 1, 1, "sibling"}));
  ASSERT_TRUE(mailbox.AddMessage({1, 2, 1, "restarted"}));
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 2, "late"}));
  EXPECT_THAT(TakeAll(mailbox), ElementsAre("sibling", "restarted"));
}

TEST(MailboxTest, ReturnedMessageIsFirstAgainUnlessSuperseded) {
  Mailbox mailbox;
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, "a"}));
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 2, "b"}));
  mailbox.ReturnMessage(mailbox.TakeMessage());
  Message first = mailbox.TakeMessage();
  EXPECT_EQ(first.data, "a");
  mailbox.SupersedeAttempts(1, 2);
  mailbox.ReturnMessage(std::move(first));
  EXPECT_EQ(mailbox.PeekMessage(), nullptr);
}

TEST(MailboxTest, FullMailboxRefusesOnlySourcesPastTheirAllowance) {
  Mailbox mailbox;
  ASSERT_TRUE(mailbox.AddMessage({1, 1, 1, std::string(Mailbox::kSharedCapacityBytes, 'x')}));
  EXPECT_FALSE(mailbox.AddMessage({1, 1, 2, "refused"}));
  EXPECT_TRUE(mailbox.AddMessage({2, 1, 1, "accepted"}));
  mailbox.TakeMessage();
  EXPECT_TRUE(mailbox.AddMessage({1, 1, 2, "retried"}));
  EXPECT_THAT(TakeAll(mailbox), ElementsAre("accepted", "retried"));
}

}  // namespace
}  // namespace flockfork
