#include "roles/part_transfer.h"

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/replace_file.h"
#include "model/directory/destination_file.h"
#include "model/directory/part_file.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = 1 << 20;

fs::path GetFilePath(const fs::path& model, const wire::PartRequest& request) {
  return request.is_destination_file() ? model::GetDestinationPath(model, request.partition())
                                       : model::GetPartPath(model, request.partition());
}

StatusOr<wire::Envelope> ReadChunk(const fs::path& model, const wire::PartRequest& request) {
  ASSIGN_OR_RETURN(const auto file, RandomAccessFile::OpenForReading(GetFilePath(model, request)));
  ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  wire::Envelope message;
  wire::PartReply& reply = *message.mutable_part_reply();
  *reply.mutable_request() = request;
  reply.set_file_size(file_size);
  reply.mutable_data()->resize(
      std::min(kChunkBytes, file_size - std::min(file_size, request.offset())));
  RETURN_IF_ERROR(file.ReadArray(request.offset(), std::span(*reply.mutable_data())));
  return message;
}

Status WriteChunk(const fs::path& path, const wire::PartReply& reply, bool is_last,
                  std::optional<RandomAccessFile>& file) {
  const fs::path partial_path = path.string() + kPartialFileSuffix;
  if (reply.request().offset() == 0) {
    std::error_code ignored;
    fs::remove(partial_path, ignored);
    ASSIGN_OR_RETURN(file, RandomAccessFile::Create(partial_path));
  }
  RETURN_IF_ERROR(file->WriteBytes(reply.request().offset(), reply.data()));
  if (!is_last) return OkStatus();
  RETURN_IF_ERROR(file->Sync());
  if (std::rename(partial_path.c_str(), path.c_str()) != 0) return MakeSystemError("create", path);
  return SyncPath(path.parent_path());
}

}  // namespace

bool HasPartFiles(const fs::path& model, PartitionId partition) {
  std::error_code ignored;
  return fs::is_regular_file(model, ignored) ||
         (PathExists(model::GetPartPath(model, partition.value())) &&
          PathExists(model::GetDestinationPath(model, partition.value())));
}

void AnswerPartRequest(runtime::Environment& environment, const fs::path& model, NodeId reader,
                       const wire::PartRequest& request) {
  runtime::RunJobWithResult(
      environment, runtime::JobQueue::kDiskRead,
      [model, request] { return ReadChunk(model, request); },
      [&environment, reader](const StatusOr<wire::Envelope>& reply) {
        if (reply.ok()) return environment.Send(reader, *reply);
        environment.Log(runtime::Severity::kWarning, GetMessage(reply.status()));
      });
}

PartFetcher::PartFetcher(runtime::Environment& environment, fs::path model,
                         std::function<void()> on_complete)
    : environment_(environment),
      model_(std::move(model)),
      on_complete_(std::move(on_complete)),
      source_index_(environment.DrawRandomBits()) {
  request_.set_partition(environment.topology().GetPartition(environment.self()).value());
  environment.KeepConnected(environment.topology().ListControllers());
}

void PartFetcher::HandleMessage(NodeId /*sender*/, wire::Envelope& message) {
  has_heard_source_ |= message.has_part_reply() || message.has_ping_reply();
  if (!message.has_part_reply() || is_writing_ ||
      message.part_reply().request().SerializeAsString() != request_.SerializeAsString()) {
    return;
  }
  const uint64_t byte_count = message.part_reply().data().size();
  const bool is_last = request_.offset() + byte_count >= message.part_reply().file_size();
  is_writing_ = true;
  // Each repeated request adds a chunk to the queue of a slow link.
  timeout_ =
      std::clamp(2 * (environment_.GetTime() - first_request_time_),
                 environment_.tuning().GetReplyTimeout(), environment_.tuning().session_timeout);
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, reply = std::move(*message.mutable_part_reply()), is_last] {
        return WriteChunk(GetFilePath(model_, reply.request()), reply, is_last, file_);
      },
      [this, byte_count, is_last](const Status& status) {
        HandleWritten(status, byte_count, is_last);
      });
}

void PartFetcher::HandleWritten(const Status& status, uint64_t byte_count, bool is_last) {
  if (!status.ok()) return environment_.Halt(status);
  if (is_last && request_.is_destination_file()) return on_complete_();
  is_writing_ = false;
  deadline_.reset();
  request_.set_offset(is_last ? 0 : request_.offset() + byte_count);
  if (is_last) request_.set_is_destination_file(true);
}

std::vector<NodeId> PartFetcher::ListSources() const {
  std::vector<NodeId> sources =
      environment_.topology().ListGroupMembers(PartitionId(request_.partition()));
  std::erase(sources, environment_.self());
  return sources;
}

void PartFetcher::SendRequest() {
  const TimePoint now = environment_.GetTime();
  if (deadline_) {
    ++source_index_;
  } else {
    first_request_time_ = now;
  }
  deadline_ = now + timeout_;
  const std::vector<NodeId> sources = ListSources();
  wire::Envelope message;
  *message.mutable_part_request() = request_;
  if (!sources.empty()) environment_.Send(sources[source_index_ % sources.size()], message);
}

TimePoint PartFetcher::Advance() {
  const TimePoint now = environment_.GetTime();
  if (is_writing_) return kDistantFuture;
  if (now >= next_notice_time_) {
    next_notice_time_ = now + environment_.tuning().GetReplyTimeout();
    wire::Envelope message;
    message.mutable_ping();
    environment_.Multicast(ListSources(), message);
    if (std::exchange(has_heard_source_, false)) {
      message.mutable_fetch_notice();
      environment_.Multicast(environment_.topology().ListControllers(), message);
    }
  }
  if (!deadline_ || now >= *deadline_) SendRequest();
  return std::min(*deadline_, next_notice_time_);
}

}  // namespace neurocut::roles
