#include "cluster/credential_files.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace neurocut::cluster {
namespace {

using testing::HasSubstr;

class TokenFilesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(CreateAuthorityFiles(directory_.path(), "test").ok()); }

  const TemporaryDirectory directory_;
  const std::string token_ = std::string(32, 'a').append("-._~+/=");
};

TEST_F(TokenFilesTest, RefusesATokenThatIsCommentedOut) {
  directory_.WriteFile("admin.token", "#" + token_ + "\n");
  const std::string error = ReadTokens(directory_.path()).status().ToString();
  EXPECT_THAT(error, AllOf(HasSubstr("admin.token"), Not(HasSubstr(token_))));
}

TEST_F(TokenFilesTest, TokenInTwoFilesHasBothRights) {
  for (const char* name : {"score.token", "train.token"}) directory_.WriteFile(name, token_);
  const api::Rights rights = api::AccessPolicy(ReadTokens(directory_.path()).value())
                                 .Authenticate("Bearer " + token_)
                                 .value();
  EXPECT_TRUE(rights.can_score && rights.can_train);
  EXPECT_FALSE(rights.can_monitor || rights.is_admin);
}

}  // namespace
}  // namespace neurocut::cluster
