// A host has only its own servers' parts of a network directory. A server that a repair moves to
// another partition therefore copies that partition's files from its new group, before it starts.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/files.h"
#include "runtime/environment.h"

namespace neurocut::roles {

// Whether `model` is a model file, or a directory with the files of `partition`.
bool HasPartFiles(const std::filesystem::path& model, PartitionId partition);

// Answers `request` from `model`, on the disk queue. Nothing is sent after an error.
void AnswerPartRequest(runtime::Environment& environment, const std::filesystem::path& model,
                       NodeId reader, const wire::PartRequest& request);

// Writes the files of the node's partition into the directory `model`, each atomically. It asks
// the members of its group in turn until one answers, and halts the node if a write fails. Except
// during a write, which may hang, it tells the controllers that it runs, provided that a member
// answers. Without a link to any it counts as lost, so that a repair moves another server.
class PartFetcher final : public runtime::Node {
 public:
  // `environment` must outlive this object.
  PartFetcher(runtime::Environment& environment, std::filesystem::path model,
              std::function<void()> on_complete);

  void HandleMessage(NodeId sender, wire::Envelope& message) override;
  void HandleLinkFailure(NodeId /*peer*/) override {}
  TimePoint Advance() override;

 private:
  void HandleWritten(const Status& status, uint64_t byte_count, bool is_last);
  std::vector<NodeId> ListSources() const;
  void SendRequest();

  runtime::Environment& environment_;
  const std::filesystem::path model_;
  const std::function<void()> on_complete_;
  wire::PartRequest request_;
  uint64_t source_index_;
  std::optional<TimePoint> deadline_;  // Of the request that has been sent.
  TimePoint first_request_time_;       // For the present chunk.
  Duration timeout_ = environment_.tuning().GetReplyTimeout();
  TimePoint next_notice_time_ = kDistantPast;
  bool has_heard_source_ = false;  // Since the last notice.
  bool is_writing_ = false;
  std::optional<RandomAccessFile> file_;  // Only the disk job uses it.
};

}  // namespace neurocut::roles
