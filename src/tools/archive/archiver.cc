#include "tools/archive/archiver.h"

#include <cstdio>
#include <future>
#include <thread>

#include "model/directory/model_file.h"
#include "model/load_network.h"
#include "replication/lineage.h"
#include "roles/directory_lock.h"
#include "tools/archive/log_copier.h"
#include "tools/archive/retention_limit.h"
#include "tools/client/json_response.h"
#include "tools/client/model_description.h"
#include "tools/export/exporter.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 500ms;
// Also the delay before a failed snapshot is repeated, and between equal notes.
constexpr Duration kPublishInterval = 60s;
constexpr Duration kProgressTimeout = 60s;  // Of a run that does not follow.
// A missing step counts as lost once every controller has been searched, or after this long.
constexpr Duration kSearchTimeout = kProgressTimeout / 3;

struct ClusterPosition {
  uint64_t version = 0;
  uint32_t controller_count = 0;
  std::vector<uint32_t> controller_indices;  // Of those that are up, with the coordinator last.
};

StatusOr<ClusterPosition> FetchPosition(BlockingClient& client) {
  const auto read_position = [](const nlohmann::json& json) -> std::optional<ClusterPosition> {
    if (json.at("version").is_null() || !json.contains("coordinator")) return std::nullopt;
    ClusterPosition position{json.at("version").get<uint64_t>()};
    std::vector<uint32_t>& indices = position.controller_indices;
    for (uint32_t& index = position.controller_count;
         const nlohmann::json& node : json.at("nodes")) {
      if (node.at("role") != "controller") continue;
      const bool is_coordinator = node.at("name") == json.at("coordinator");
      if (node.at("health") != "down")
        indices.insert(is_coordinator ? indices.end() : indices.begin(), index);
      ++index;
    }
    return position;
  };
  ASSIGN_OR_RETURN(auto position, ConvertResponse(client.FetchStatus(), read_position));
  if (position) return *std::move(position);
  return absl::UnavailableError("the cluster has no coordinator or no version");
}

// A gateway names its cluster only once it has read a version, which this request awaits.
Status WaitForClusterId(BlockingClient& client, const ClusterIdentity& cluster,
                        const ArchiverOptions& options) {
  const TimePoint deadline =
      options.is_following ? kDistantFuture : BootClock::now() + kProgressTimeout;
  for (Status last_error; cluster.GetId().empty();) {
    Status status = client.Get("/v1/admin/state").status();
    if (!IsRetryable(status) || BootClock::now() >= deadline || options.is_stop_requested()) {
      return status;
    }
    if (std::exchange(last_error, status) != status) {
      options.on_note(fmt::format("Retrying: {}", GetMessage(status)));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return OkStatus();
}

StatusOr<archive::Manifest> FetchManifest(BlockingClient& client, const ClusterIdentity& cluster,
                                          const ArchiverOptions& options) {
  ASSIGN_OR_RETURN(const ModelDescription model, FetchModelDescription(client));
  RETURN_IF_ERROR(WaitForClusterId(client, cluster, options));
  archive::Manifest manifest;
  manifest.set_cluster_id(cluster.GetId());
  manifest.set_fingerprint(model.fingerprint);
  if (model::ParseGeneratedNetwork(model.toml_text, model::kFirstDefaultsVersion).ok()) {
    manifest.set_generated_model_text(model.toml_text);
  } else {
    ASSIGN_OR_RETURN(const model::ModelFile file, model::ParseModelFile(model.toml_text));
    manifest.set_directory_model_text(model.toml_text);
    manifest.set_initial_version(file.settings.initial_version.value());
  }
  return manifest;
}

// A resize keeps the cluster id, and may happen while a request is being resent. So this follows
// each response whose content is stored.
Status CheckSameLog(BlockingClient& client, const Archive& archive) {
  ASSIGN_OR_RETURN(const ModelDescription model, FetchModelDescription(client));
  return archive.CheckFingerprint(model.fingerprint);
}

// Fails unless `record`, which an earlier run copied, is in the cluster's history. A later record
// shows that for 16 epochs only, but a gateway checks a commit token by the full lineage.
Status CheckSameHistory(std::vector<Endpoint> endpoints, const Archive& archive,
                        const wire::Record& record) {
  const auto identity = std::make_shared<ClusterIdentity>();
  identity->SetIdIfUnknown(archive.manifest.cluster_id());
  identity->ObserveCommitToken(replication::FormatCommitToken(replication::MakeRecordId(record),
                                                              archive.manifest.cluster_id()));
  for (Endpoint& endpoint : endpoints) endpoint.cluster = identity;
  // Any producer's query is checked, and needs no coordinator.
  Status status = BlockingClient(endpoints).Get("/v1/producers/archive").status();
  if (status.ok() || IsRetryable(status)) return status;
  return AddContext(status, fmt::format("cannot continue the archive's version {} in {}",
                                        record.version(), archive.path.string()));
}

// An export reports a directory that could not be removed.
void RemoveIncompleteSnapshots(const fs::path& archive_path) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(archive_path, ignored)) {
    if (entry.path().filename().string().starts_with(kIncompleteSnapshotName)) {
      fs::remove_all(entry, ignored);
    }
  }
}

// Returns the settings of the snapshot. It reads only the path and the manifest of `archive`.
StatusOr<model::ModelSettings> WriteSnapshot(const std::vector<Endpoint>& endpoints,
                                             const Archive& archive) {
  RemoveIncompleteSnapshots(archive.path);
  const fs::path export_path = archive.path / kIncompleteSnapshotName;
  ASSIGN_OR_RETURN(model::ModelFile model, ExportNetwork(endpoints, export_path));
  BlockingClient client(endpoints);
  RETURN_IF_ERROR(CheckSameLog(client, archive));
  const fs::path path = archive.GetSnapshotPath(model.settings.initial_version.value());
  if (std::rename(export_path.c_str(), path.c_str()) != 0) return MakeSystemError("create", path);
  RETURN_IF_ERROR(SyncPath(archive.path));
  return std::move(model.settings);
}

class Archiver {
 public:
  // The arguments must outlive this object.
  Archiver(const std::vector<Endpoint>& endpoints, const ArchiverOptions& options,
           BlockingClient& client, Archive& archive)
      : endpoints_(endpoints),
        options_(options),
        client_(client),
        archive_(archive),
        copier_(archive, std::bind_front(&Archiver::ReadLog, this)) {}

  StatusOr<ArchiverResult> Run() {
    RemoveIncompleteSnapshots(archive_.path);
    RETURN_IF_ERROR(copier_.ReadNewestRecord());
    RETURN_IF_ERROR(ReadSnapshotRowCount());
    RETURN_IF_ERROR(InitializeReportedVersion());
    while (true) {
      RETURN_IF_ERROR(CopyLog());
      RETURN_IF_ERROR(AdvanceSnapshot());
      RETURN_IF_ERROR(InitializeReportedVersion());
      RETURN_IF_ERROR(LowerLimitIfSafe());
      if (options_.is_stop_requested() || (!options_.is_following && IsUpToDate())) break;
      if (BootClock::now() >= publish_time_ + kPublishInterval) RETURN_IF_ERROR(PublishSteps());
      std::this_thread::sleep_for(kPollInterval);
    }
    RETURN_IF_ERROR(PublishSteps());
    if (IsLimitTooHigh() && !options_.is_following) {
      return MakeError(
          StatusCode::kUnavailable,
          "the controllers still retain {} MB, because one that may have missing steps did not "
          "answer or cannot read its log, or the change was not confirmed; run the command again",
          *retention_megabytes_);
    }
    // After a stop during the search, the next run finds the missing steps or reports them again.
    ReportNewGaps();
    if (reported_version_ && is_search_finished_) {
      RETURN_IF_ERROR(archive_.StoreReportedVersion(*reported_version_));
    }
    if (snapshot_.valid()) options_.on_note("Finishing a snapshot; a second signal abandons it");
    return ArchiverResult{archive_.DescribeVersions(archive_.GetNewestVersion()), has_new_gap_};
  }

 private:
  uint64_t GetNewestStepVersion() const {
    return std::max(copier_.newest_record().version(), archive_.manifest.initial_version());
  }

  bool IsUpToDate() const {
    return retention_megabytes_ && start_version_ && is_search_finished_ && !snapshot_.valid() &&
           GetNewestStepVersion() >= std::max(*start_version_, archive_.GetNewestVersion());
  }

  Status ReadSnapshotRowCount() {
    if (archive_.index.snapshot_versions.empty()) return OkStatus();
    const fs::path path = archive_.GetSnapshotPath(*archive_.index.snapshot_versions.rbegin());
    if (!PathExists(path)) return OkStatus();  // The generated network has no applied row.
    ASSIGN_OR_RETURN(const auto network, model::LoadInstalledNetwork(path));
    snapshot_applied_rows_ = network->settings().initial_applied_rows;
    return OkStatus();
  }

  StatusOr<wire::LogReadReply> ReadLog(wire::LogRead read) {
    ASSIGN_OR_RETURN(wire::LogReadReply reply, FetchLogBlocks(client_, std::move(read)));
    RETURN_IF_ERROR(CheckSameLog(client_, archive_));
    return reply;
  }

  // Returns `error` if the run must end with it.
  Status TolerateError(const Status& error) {
    const TimePoint now = BootClock::now();
    if (!IsRetryable(error) ||
        (!options_.is_following && now >= progress_time_ + kProgressTimeout)) {
      RETURN_IF_ERROR(PublishSteps());
      return error;
    }
    if (now < note_time_ + kPublishInterval) return OkStatus();
    note_time_ = now;
    options_.on_note(fmt::format("Retrying: {}", GetMessage(error)));
    return OkStatus();
  }

  Status CopyLog() {
    const StatusOr<ClusterPosition> position = FetchPosition(client_);
    if (!position.ok()) return TolerateError(position.status());
    if (!has_checked_history_ && copier_.newest_record().version() != 0) {
      const Status status = CheckSameHistory(endpoints_, archive_, copier_.newest_record());
      if (!status.ok()) return TolerateError(status);
    }
    has_checked_history_ = true;
    if (!retention_megabytes_) {
      const StatusOr<uint64_t> limit = RaiseRetentionLimit(
          endpoints_, options_.retention_megabytes, position->controller_indices,
          std::bind_front(&Archiver::ReadLog, this));
      // Steps can be copied while nothing commits.
      RETURN_IF_ERROR(limit.ok() ? OkStatus() : TolerateError(limit.status()));
      if (limit.ok()) retention_megabytes_ = *limit;
    }
    controller_count_ = position->controller_count;
    if (!start_version_) start_version_ = position->version;
    for (const uint32_t index : position->controller_indices) {
      const uint64_t previous_version = GetNewestStepVersion();
      ASSIGN_OR_RETURN(const LogCopier::Outcome outcome,
                       copier_.CopySteps(index, position->version));
      // Until the limit is known, later steps do not bring the end of the run closer.
      if (GetNewestStepVersion() > previous_version &&
          (retention_megabytes_ || previous_version < *start_version_)) {
        progress_time_ = BootClock::now();
      }
      if (!outcome.read_status.ok()) RETURN_IF_ERROR(TolerateError(outcome.read_status));
    }
    const bool has_searched = copier_.HasSearchedControllers(position->controller_count);
    if (has_searched) search_start_time_ = BootClock::now();
    is_search_finished_ = has_searched || BootClock::now() >= search_start_time_ + kSearchTimeout;
    if (BootClock::now() < progress_time_ + kProgressTimeout) return OkStatus();
    return TolerateError(MakeError(StatusCode::kUnavailable,
                                   "no controller has a step after version {}",
                                   GetNewestStepVersion()));
  }

  bool IsLimitTooHigh() const {
    return options_.retention_megabytes && retention_megabytes_ > options_.retention_megabytes;
  }

  // A lower limit deletes log files, so whatever the controllers have is first copied and synced.
  Status LowerLimitIfSafe() {
    if (!IsLimitTooHigh() || !IsUpToDate() || !copier_.HasSearchedControllers(controller_count_))
      return OkStatus();
    RETURN_IF_ERROR(PublishSteps());
    const Status status = SetRetentionLimit(endpoints_, *options_.retention_megabytes);
    if (!status.ok()) return TolerateError(status);
    retention_megabytes_ = options_.retention_megabytes;
    return OkStatus();
  }

  bool IsSnapshotDue() const {
    if (!is_search_finished_) return false;
    return !ContainsVersion(archive_.index.ListReproducibleVersions(),
                            archive_.GetNewestVersion()) ||
           copier_.newest_record().applied_rows() >=
               snapshot_applied_rows_ + options_.snapshot_row_count;
  }

  // A snapshot is written on another thread, since it may take longer than the log is retained.
  Status AdvanceSnapshot() {
    if (!snapshot_.valid()) {
      if (BootClock::now() < snapshot_failure_time_ + kPublishInterval || !IsSnapshotDue())
        return OkStatus();
      snapshot_ =
          std::async(std::launch::async, [this] { return WriteSnapshot(endpoints_, archive_); });
    }
    if (snapshot_.wait_for(0s) != std::future_status::ready) return OkStatus();
    const StatusOr<model::ModelSettings> settings = snapshot_.get();
    if (settings.ok()) {
      archive_.index.snapshot_versions.insert(settings->initial_version.value());
      snapshot_applied_rows_ = settings->initial_applied_rows;
      options_.on_note(
          fmt::format("Wrote a snapshot of version {}", settings->initial_version.value()));
      return OkStatus();
    }
    Status error = AddContext(settings.status(), "cannot write a snapshot");
    RETURN_IF_ERROR(PublishSteps());
    if (!options_.is_following) return error;
    snapshot_failure_time_ = BootClock::now();
    options_.on_note(fmt::format("Retrying: {}", GetMessage(error)));
    return OkStatus();
  }

  Status PublishSteps() {
    publish_time_ = BootClock::now();
    if (is_search_finished_) ReportNewGaps();
    return copier_.PublishSteps();
  }

  // The versions before an archive's first reproducible step are no gap. The manifest keeps the
  // result until this run finishes, so the next run reports the gaps of an interrupted one.
  Status InitializeReportedVersion() {
    if (reported_version_ || archive_.index.runs.empty()) return OkStatus();
    const uint64_t version = GetNewestStepVersion();
    if (archive_.manifest.has_reported_version()) {
      // The newest files may have been removed as damaged.
      reported_version_ = std::min(archive_.manifest.reported_version(), version);
    } else if (ContainsVersion(archive_.index.ListReproducibleVersions(), version)) {
      RETURN_IF_ERROR(copier_.PublishSteps());
      reported_version_ = version;
    }
    return reported_version_ ? archive_.StoreReportedVersion(*reported_version_) : OkStatus();
  }

  void ReportNewGaps() {
    if (!reported_version_) return;
    const VersionRanges ranges = archive_.index.ListReproducibleVersions();
    const uint64_t version = GetNewestStepVersion();
    const VersionRanges gaps =
        ListGaps(ranges, *std::exchange(reported_version_, version) + 1, version);
    if (gaps.empty()) return;
    has_new_gap_ = true;
    options_.on_note(fmt::format("Warning: the archive cannot reproduce versions {}",
                                 FormatVersionRanges(gaps)));
  }

  const std::vector<Endpoint>& endpoints_;
  const ArchiverOptions& options_;
  BlockingClient& client_;
  Archive& archive_;
  LogCopier copier_;
  std::optional<uint64_t> retention_megabytes_;  // The cluster's limit, once it has been raised.
  uint32_t controller_count_ = 0;
  std::optional<uint64_t> start_version_;
  std::optional<uint64_t> reported_version_;  // Gaps up to it are not new.
  bool has_checked_history_ = false;  // From then on, the client sends its own commit token.
  bool has_new_gap_ = false;
  bool is_search_finished_ = false;
  uint64_t snapshot_applied_rows_ = 0;  // Of the newest snapshot.
  TimePoint progress_time_ = BootClock::now();
  TimePoint publish_time_ = progress_time_;
  TimePoint search_start_time_ = progress_time_;
  TimePoint note_time_ = kDistantPast;
  TimePoint snapshot_failure_time_ = kDistantPast;
  std::future<StatusOr<model::ModelSettings>> snapshot_;
};

}  // namespace

StatusOr<wire::LogReadReply> FetchLogBlocks(BlockingClient& client, wire::LogRead read) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::READ_LOG);
  *request.mutable_log_read() = std::move(read);
  ASSIGN_OR_RETURN(const std::string body, client.Post("/v1/export", request.SerializeAsString()));
  wire::ExportReply reply;
  if (!reply.ParseFromString(body)) return MakeResponseError("expected blocks of the log");
  if (!reply.log().error().empty()) return absl::UnavailableError(reply.log().error());
  return std::move(*reply.mutable_log());
}

StatusOr<ArchiverResult> UpdateArchive(const std::vector<Endpoint>& endpoints,
                                       const ArchiverOptions& options) {
  BlockingClient client(endpoints);
  ASSIGN_OR_RETURN(const archive::Manifest manifest,
                   FetchManifest(client, *endpoints.front().cluster, options));
  RETURN_IF_ERROR(Archive::EnsureCreated(options.path, manifest));
  ASSIGN_OR_RETURN(const roles::DirectoryLock lock, roles::DirectoryLock::Acquire(options.path));
  ASSIGN_OR_RETURN(Archive archive, Archive::Open(options.path));
  return Archiver(endpoints, options, client, archive).Run();
}

}  // namespace neurocut::tools
