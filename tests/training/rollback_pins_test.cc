#include "training/rollback_pins.h"

#include <gtest/gtest.h>

#include <vector>

namespace neurocut::training {
namespace {

class RollbackPinsTest : public testing::Test {
 protected:
  void CommitAt(Duration elapsed_time, const std::vector<uint64_t>& waiting_versions) {
    record_.set_elapsed_ms(elapsed_time / 1ms);
    UpdateRollbackPins(waiting_versions, record_);
  }

  bool IsVersionPinned(uint64_t version) const {
    wire::Snapshot snapshot;
    snapshot.mutable_record()->set_version(version);
    return IsPinned(snapshot, record_);
  }

  wire::Record record_;
};

TEST_F(RollbackPinsTest, PinExpiresAfterItsLastRenewal) {
  CommitAt(1s, {10, 20, 10});
  CommitAt(5s, {20});
  EXPECT_EQ(record_.rollback_pins_size(), 2);
  CommitAt(kRollbackPinDuration, {});
  EXPECT_TRUE(IsVersionPinned(10));
  CommitAt(kRollbackPinDuration + 1s, {});
  EXPECT_FALSE(IsVersionPinned(10));
  EXPECT_TRUE(IsVersionPinned(20));
  CommitAt(kRollbackPinDuration + 5s, {});
  EXPECT_TRUE(record_.rollback_pins().empty());
}

TEST_F(RollbackPinsTest, CommittedRollbackEndsOnlyItsOwnPin) {
  CommitAt(1s, {10, 20});
  wire::AdminAction& action = *record_.mutable_admin_state()->add_actions();
  action.mutable_request()->set_kind(wire::AdminRequest::ROLLBACK);
  action.set_snapshot_version(10);
  CommitAt(2s, {10});
  EXPECT_FALSE(IsVersionPinned(10));
  EXPECT_TRUE(IsVersionPinned(20));
}

}  // namespace
}  // namespace neurocut::training
