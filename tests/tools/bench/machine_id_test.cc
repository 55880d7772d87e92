#include "tools/bench/machine_id.h"

#include <gmock/gmock.h>
#include <sys/utsname.h>

namespace neurocut::tools {
namespace {

TEST(MachineIdTest, IsStableAndHasTheBootIdHostNameAndAddressHash) {
  utsname names{};
  ASSERT_EQ(uname(&names), 0);
  const std::string machine_id = ReadMachineId().value();
  EXPECT_THAT(machine_id, testing::MatchesRegex("[-0-9a-f]{36}/.*/[0-9a-f]{16}"));
  EXPECT_THAT(machine_id, testing::HasSubstr(fmt::format("/{}/", names.nodename)));
  EXPECT_EQ(ReadMachineId().value(), machine_id);
}

}  // namespace
}  // namespace neurocut::tools
