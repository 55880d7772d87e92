#include "state/checkpoint_store.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/random.h"
#include "storage/image_coverage.h"

namespace neurocut::state {
namespace {

constexpr Duration kScrubInterval = 1s;
constexpr Duration kReadRetryInterval = 5s;
// A cursor is a file's index in its checkpoint, followed by this many bits of file offset.
constexpr int kOffsetBits = 48;
constexpr uint32_t kMaxReplyBytes = 8 << 20;

}  // namespace

CheckpointStore::CheckpointStore(runtime::Environment& environment, runtime::Directory& directory,
                                 std::function<void()> report_change)
    : environment_(environment), directory_(directory), report_change_(std::move(report_change)) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [&directory] { return storage::ScanCheckpoints(directory); },
      [this](StatusOr<storage::CheckpointListing> listing) {
        if (!listing.ok()) return environment_.Halt(listing.status());
        for (const std::string& report : listing->damage_reports) {
          environment_.Log(runtime::Severity::kWarning, report);
        }
        for (size_t index = 0; const wire::CheckpointHeader& header : listing->headers) {
          files_[GetKey(header)] = {header, listing->byte_counts[index++]};
        }
        for (const wire::CheckpointHeader& header : listing->partial_headers) {
          files_[GetKey(header)] = {
              .header = header, .is_header_partial = true, .failed_offset = 0};
        }
        markers_.Load(listing->scrubbed_stream_ids, listing->has_suspicion_marker);
        is_scanned_ = true;
      });
}

CheckpointStore::Key CheckpointStore::GetKey(const wire::CheckpointHeader& header) {
  return {PartitionId(header.partition()), Version(header.state().version())};
}

std::vector<const CheckpointStore::File*> CheckpointStore::FindFiles(
    PartitionId partition, const wire::StateId& state) const {
  std::vector<const File*> files;
  storage::ImageCoverage coverage;
  for (const wire::StateId* next = &state;; next = &files.back()->header.parent()) {
    const auto file = files_.find({partition, Version(next->version())});
    if (file == files_.end() || !file->second.is_offered() ||
        file->second.header.state() != *next) {
      return {};
    }
    files.push_back(&file->second);
    if (coverage.AddFile(file->second.header)) break;
  }
  std::ranges::reverse(files);
  return files;
}

bool CheckpointStore::Holds(PartitionId partition, const wire::StateId& state) const {
  return !FindFiles(partition, state).empty();
}

bool CheckpointStore::HoldsScrubbed(PartitionId partition, const wire::StateId& state) const {
  const std::vector<const File*> files = FindFiles(partition, state);
  return !files.empty() && markers_.IsScrubbed(files.back()->header);
}

void CheckpointStore::MarkScrubbed(uint64_t stream_id) {
  if (markers_.AddMarker(stream_id)) report_change_();
}

bool CheckpointStore::HasPendingWrite(PartitionId partition, Version version) const {
  return std::ranges::any_of(streams_, [&](const auto& stream) {
    return stream.second.is_write_pending &&
           GetKey(stream.second.file->header()) == Key(partition, version);
  });
}

std::optional<uint64_t> CheckpointStore::FindStreamId(PartitionId partition,
                                                      const wire::StateId& state) const {
  const std::vector<const File*> files = FindFiles(partition, state);
  if (files.empty()) return std::nullopt;
  return files.back()->header.stream_id();
}

Version CheckpointStore::GetNewestVersion(PartitionId partition) const {
  Version version;
  for (const auto& [key, file] : files_) {
    if (key.first == partition && file.is_offered()) version = key.second;
  }
  return version;
}

std::optional<wire::StateId> CheckpointStore::FindNewestState(PartitionId partition) const {
  for (const auto& [key, file] : files_ | std::views::reverse) {
    if (key.first == partition && Holds(partition, file.header.state())) return file.header.state();
  }
  return std::nullopt;
}

const wire::CheckpointHeader& CheckpointStore::GetHeader(PartitionId partition,
                                                         const wire::StateId& state) const {
  const wire::CheckpointHeader& header = files_.at({partition, Version(state.version())}).header;
  NEUROCUT_CHECK(header.state() == state);
  return header;
}

bool CheckpointStore::IsNeeded(Version version) const {
  return version >= removal_version_ || std::ranges::count(retained_versions_, version) != 0;
}

void CheckpointStore::ListCheckpoints(
    google::protobuf::RepeatedPtrField<wire::HeldCheckpoint>& output) const {
  for (const auto& [key, file] : files_) {
    if (!IsNeeded(key.second)) continue;
    const std::vector<const File*> files = FindFiles(key.first, file.header.state());
    if (files.empty()) continue;
    wire::HeldCheckpoint& checkpoint = *output.Add();
    checkpoint.set_partition(file.header.partition());
    *checkpoint.mutable_state() = file.header.state();
    checkpoint.set_stream_id(file.header.stream_id());
    checkpoint.set_is_unscrubbed(!markers_.IsScrubbed(file.header));
    for (const File* part : files) {
      checkpoint.set_byte_count(checkpoint.byte_count() + part->byte_count);
    }
  }
}

void CheckpointStore::HandleWrite(NodeId sender, wire::CheckpointWrite& write) {
  ReturnPath writer{sender};
  if (write.has_relayed_server()) writer.relayed_server = write.relayed_server();
  const uint64_t stream_id = write.stream_id();
  if (write.is_poll()) return HandlePoll(writer, stream_id);
  if (write.has_header() && is_scanned_) {
    wire::CheckpointHeader& header = *write.mutable_header();
    header.set_stream_id(stream_id);
    if (!header.has_parent() || (header.parent().version() < header.state().version() &&
                                 Holds(PartitionId(header.partition()), header.parent()))) {
      streams_[stream_id].file =
          std::make_shared<storage::CheckpointFileWriter>(directory_, header, stream_id);
    }
  }
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return Acknowledge(writer, stream_id, true);
  stream->second.last_write_time = environment_.GetTime();
  stream->second.is_write_pending = true;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [file = stream->second.file, chunk = std::move(*write.mutable_chunk()),
       is_last = write.is_last()] { return file->AppendChunk(chunk, is_last); },
      std::bind_front(&CheckpointStore::FinishWrite, this, writer, stream_id, write.is_last()));
}

void CheckpointStore::HandlePoll(ReturnPath writer, uint64_t stream_id) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end() || !stream->second.is_write_pending) return;
  Acknowledge(writer, stream_id, /*is_failed=*/false, /*is_pending=*/true);
}

void CheckpointStore::FinishWrite(ReturnPath writer, uint64_t stream_id, bool is_last,
                                  const Status& status) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  stream->second.is_write_pending = false;
  if (!status.ok()) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("cannot write a checkpoint: {}", GetMessage(status)));
    has_disk_error_ = true;
    DiscardStream(stream_id);
  } else if (is_last) {
    const wire::CheckpointHeader& header = stream->second.file->header();
    files_[GetKey(header)] = {header, stream->second.file->byte_count()};
    has_disk_error_ = false;
    streams_.erase(stream);
    report_change_();
  }
  Acknowledge(writer, stream_id, !status.ok());
}

void CheckpointStore::Acknowledge(ReturnPath writer, uint64_t stream_id, bool is_failed,
                                  bool is_pending) {
  wire::Envelope message;
  wire::CheckpointAck& ack = *message.mutable_checkpoint_ack();
  ack.set_stream_id(stream_id);
  ack.set_is_failed(is_failed);
  ack.set_is_pending(is_pending);
  if (writer.relayed_server) ack.set_relayed_server(*writer.relayed_server);
  environment_.Send(writer.sender, message);
}

void CheckpointStore::HandleStateTransferRequest(NodeId reader,
                                                 const wire::StateTransferRequest& request) {
  const auto files = FindFiles(PartitionId(request.partition()), request.state());
  uint64_t chain_id = 0;
  for (const File* file : files) chain_id = CombineHashes(chain_id, file->header.stream_id());
  const bool is_replaced = request.has_chain_id() && request.chain_id() != chain_id;
  if (!request.damage_report().empty()) {
    if (files.empty() || is_replaced) return;
    files_.at(GetKey(files.back()->header)).is_withdrawn = true;
    return ReportDamage(absl::DataLossError(request.damage_report()));
  }
  wire::Envelope message;
  message.mutable_state_transfer_reply()->set_transfer_id(request.transfer_id());
  const uint64_t file_index = request.cursor() >> kOffsetBits;
  if (file_index >= files.size() || is_replaced) return environment_.Send(reader, message);
  const std::pair read_id(request.transfer_id(), request.cursor());
  if (!pending_reads_.insert(read_id).second) return;
  message.mutable_state_transfer_reply()->set_chain_id(chain_id);
  const wire::CheckpointHeader& header = files[file_index]->header;
  const uint64_t offset = request.cursor() - (file_index << kOffsetBits);
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead,
      [&directory = directory_, header, offset,
       min_bytes = std::min(request.min_reply_bytes(), kMaxReplyBytes)] {
        return storage::ReadCheckpointChunk(directory, header, offset, min_bytes);
      },
      [this, reader, message = std::move(message), header, offset, newest = files.back()->header,
       file_index, read_id](StatusOr<storage::CheckpointChunk> chunk) mutable {
        pending_reads_.erase(read_id);
        wire::StateTransferReply& reply = *message.mutable_state_transfer_reply();
        if (chunk.ok()) {
          const bool ends_file = chunk->next_offset == 0;
          *reply.mutable_state() = newest.state();
          reply.set_digest(newest.digest());
          reply.set_is_unscrubbed(!markers_.IsScrubbed(newest));
          reply.set_chunk(std::move(chunk->bytes));
          for (std::string& bytes : chunk->later_chunks) reply.add_later_chunks(std::move(bytes));
          reply.set_next_cursor((file_index + (ends_file ? 1 : 0)) << kOffsetBits |
                                chunk->next_offset);
          reply.set_is_last(ends_file && GetKey(header) == GetKey(newest));
        } else {
          HandleReadError(header, offset, chunk.status());
        }
        environment_.Send(reader, message);
      });
}

void CheckpointStore::HandleReadError(const wire::CheckpointHeader& header, uint64_t offset,
                                      const Status& error) {
  const Key key = GetKey(header);
  if (!IsListed(header) || HasPendingWrite(key.first, key.second)) return;
  files_.at(key).failed_offset = offset;
  files_.at(key).retry_time = environment_.GetTime() + kReadRetryInterval;
  ReportDamage(error);
}

void CheckpointStore::ReportDamage(const Status& error) {
  environment_.Log(runtime::Severity::kWarning, GetMessage(error));
  report_change_();
}

void CheckpointStore::RetryFailedRead(File& file) {
  file.retry_time = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead,
      [&directory = directory_, file]() -> StatusOr<File> {
        const std::string name = storage::GetCheckpointName(file.header);
        directory.EvictFile(name);
        ASSIGN_OR_RETURN(const auto header, storage::ReadCheckpointHeader(directory, name));
        File result{file.is_header_partial ? header.first : file.header};
        RETURN_IF_ERROR(storage::ReadCheckpointChunk(directory, result.header, *file.failed_offset,
                                                     kMaxReplyBytes)
                            .status());
        ASSIGN_OR_RETURN(result.byte_count, directory.GetFileSize(name));
        return result;
      },
      [this, key = GetKey(file.header)](const StatusOr<File>& result) {
        const auto found = files_.find(key);
        if (found == files_.end() || found->second.retry_time != kDistantFuture ||
            found->second.is_withdrawn) {
          return;  // It was removed, replaced or withdrawn during the read.
        }
        found->second.retry_time = environment_.GetTime() + kReadRetryInterval;
        if (!result.ok()) return;
        found->second = *result;
        environment_.Log(runtime::Severity::kInfo,
                         storage::GetCheckpointName(result->header) + " is readable again");
        report_change_();
      });
}

void CheckpointStore::WithdrawAfter(PartitionId partition, Version version) {
  for (auto& [key, file] : files_)
    file.is_withdrawn |= key.first == partition && key.second > version;
  for (auto stream = streams_.begin(); stream != streams_.end();) {
    const auto& [stream_id, entry] = *stream++;
    if (GetKey(entry.file->header()).first == partition) DiscardStream(stream_id);
  }
  report_change_();
}

void CheckpointStore::SetAsideLostState(const wire::StateId& state) {
  std::erase_if(files_, [&](const auto& file) {
    if (file.second.header.state() != state) return false;
    RunRemoval([&directory = directory_, name = storage::GetCheckpointName(file.second.header)] {
      RETURN_IF_ERROR(directory.RenameFile(name, "lost-" + name));
      return directory.Sync();
    });
    return true;
  });
}

bool CheckpointStore::IsListed(const wire::CheckpointHeader& header) const {
  const auto file = files_.find(GetKey(header));
  return file != files_.end() && file->second.is_offered() &&
         file->second.header.SerializeAsString() == header.SerializeAsString();
}

void CheckpointStore::ScrubNextChunkIfDue() {
  for (auto& [key, file] : files_) {
    if (file.failed_offset && environment_.GetTime() >= file.retry_time) RetryFailedRead(file);
  }
  if (environment_.GetTime() < next_scrub_time_) return;
  if (scrub_offset_ == 0 || !IsListed(scrubbed_header_)) {
    std::erase_if(unscrubbed_keys_, [this](Key key) {
      return !files_.contains(key) || !files_.at(key).is_offered();
    });
    if (unscrubbed_keys_.empty()) {
      for (const auto& [key, file] : files_) {
        if (file.is_offered()) unscrubbed_keys_.insert(key);
      }
    }
    if (unscrubbed_keys_.empty()) return;
    scrubbed_header_ = files_.at(unscrubbed_keys_.extract(unscrubbed_keys_.begin()).value()).header;
    scrub_offset_ = 0;
  }
  next_scrub_time_ = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead,
      [&directory = directory_, header = scrubbed_header_, offset = scrub_offset_] {
        if (offset == 0) directory.EvictFile(storage::GetCheckpointName(header));
        return storage::ReadCheckpointChunk(directory, header, offset);
      },
      [this](const StatusOr<storage::CheckpointChunk>& chunk) {
        next_scrub_time_ = environment_.GetTime() + kScrubInterval;
        if (!chunk.ok()) HandleReadError(scrubbed_header_, scrub_offset_, chunk.status());
        scrub_offset_ = chunk.ok() ? chunk->next_offset : 0;
      });
}

void CheckpointStore::RemoveBefore(Version version, std::vector<Version> retained_versions,
                                   std::optional<Version> resume_version) {
  const TimePoint now = environment_.GetTime();
  for (auto stream = streams_.begin(); stream != streams_.end();) {
    const auto& [stream_id, entry] = *stream++;
    if (now - entry.last_write_time > environment_.tuning().session_timeout)
      DiscardStream(stream_id);
  }
  if (version == removal_version_ && retained_versions == retained_versions_ &&
      resume_version == resume_version_) {
    return;
  }
  resume_version_ = resume_version;
  removal_version_ = version;
  retained_versions_ = std::move(retained_versions);
  RemoveUnneededFiles();
}

void CheckpointStore::RemoveSurplusCopy(PartitionId partition, const wire::StateId& state) {
  const auto is_child = [&](const wire::CheckpointHeader& header) {
    return PartitionId(header.partition()) == partition && header.parent() == state;
  };
  if (!Holds(partition, state) ||
      std::ranges::any_of(files_, [&](const auto& file) { return is_child(file.second.header); }) ||
      std::ranges::any_of(
          streams_, [&](const auto& stream) { return is_child(stream.second.file->header()); })) {
    return;
  }
  RemoveFile({partition, Version(state.version())});
  RemoveUnneededFiles();
  report_change_();
}

void CheckpointStore::AddNeededFiles(Key key, std::set<Key>& keys) const {
  storage::ImageCoverage coverage;
  for (auto file = files_.find(key); file != files_.end(); file = files_.find(key)) {
    keys.insert(key);
    if (file->second.is_header_partial) {
      for (auto older = files_.lower_bound({key.first, Version()}); older != file; ++older) {
        keys.insert(older->first);
      }
    }
    if (coverage.AddFile(file->second.header)) return;
    key.second = Version(file->second.header.parent().version());
  }
}

void CheckpointStore::RemoveUnneededFiles() {
  std::set<Key> needed;
  if (resume_version_) {
    AddNeededFiles({environment_.topology().GetPartition(environment_.self()), *resume_version_},
                   needed);
  }
  for (const auto& [key, file] : files_) {
    if (IsNeeded(key.second)) AddNeededFiles(key, needed);
  }
  for (const auto& [stream_id, stream] : streams_) {
    const wire::CheckpointHeader& header = stream.file->header();
    needed.insert(GetKey(header));
    if (header.has_parent()) {
      AddNeededFiles({PartitionId(header.partition()), Version(header.parent().version())}, needed);
    }
  }
  for (auto file = files_.begin(); file != files_.end();) {
    const Key key = (file++)->first;
    if (!needed.contains(key)) RemoveFile(key);
  }
  std::set<uint64_t> stream_ids;
  for (const auto& [key, file] : files_) stream_ids.insert(file.header.stream_id());
  markers_.RetainMarkers(stream_ids);
}

void CheckpointStore::DiscardStream(uint64_t stream_id) {
  RunRemoval([file = streams_.extract(stream_id).mapped().file] { return file->Discard(); });
}

void CheckpointStore::RemoveFile(Key key) {
  RunRemoval([&directory = directory_,
              name = storage::GetCheckpointName(files_.extract(key).mapped().header)] {
    return directory.RemoveFile(name);
  });
}

void CheckpointStore::RunRemoval(std::move_only_function<Status()> removal) {
  runtime::RunJobWithResult(environment_, runtime::JobQueue::kDiskWrite, std::move(removal),
                            [this](const Status& status) {
                              if (!status.ok())
                                environment_.Log(runtime::Severity::kWarning, GetMessage(status));
                            });
}

}  // namespace neurocut::state
