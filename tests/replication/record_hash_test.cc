#include <gtest/gtest.h>

#include "base/bytes.h"
#include "replication/lineage.h"
#include "runtime/canonical_bytes.h"
#include "runtime/release.h"

namespace neurocut::replication {
namespace {

using namespace std::string_literals;

// As a later release writes it. The fields 30 of Record and 15 of AdminState are unknown here, and
// precede known ones.
const std::string kNewerBytes =
    "\x08\x07"                      // version = 7
    "\xf2\x01\x02\x10\x01"          // 30 = {2: 1}
    "\xf2\x01\x02\x08\x01"          // 30 = {1: 1}
    "\xc2\x02\x07\x08\x01\x78\x01"  // admin_state = {is_paused = true, 15: 1,
    "\xe0\x03\x01"                  //   has_final_pause = true}
    "\xd0\x05\x01"s;                // is_log_full = true

TEST(RecordHashTest, IsThatOfTheCommittedBytesAfterAnyNumberOfRelays) {
  wire::Record record;
  ASSERT_TRUE(record.ParseFromString(kNewerBytes));
  ASSERT_NE(record.SerializeAsString(), kNewerBytes);
  EXPECT_EQ(HashRecord(record), HashBytes(kNewerBytes));
  ASSERT_TRUE(record.ParseFromString(record.SerializeAsString()));
  EXPECT_EQ(runtime::SerializeCanonically(record), kNewerBytes);
}

TEST(RecordHashTest, NextRecordCopiesNoUnknownField) {
  wire::Record record;
  ASSERT_TRUE(record.ParseFromString(kNewerBytes));
  runtime::AdaptRecordToRelease(record);
  record.clear_arithmetic_version();
  EXPECT_EQ(record.SerializeAsString(), "\x08\x07\xc2\x02\x05\x08\x01\xe0\x03\x01\xd0\x05\x01");
}

}  // namespace
}  // namespace neurocut::replication
