#include "tools/archive/step_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "model/arithmetic.h"
#include "runtime/identifiers.h"

namespace neurocut::tools {
namespace {

using storage::BlockType;

constexpr const char* kIncompleteFileName = "incomplete-steps";
constexpr uint64_t kTargetFileBytes = 64 << 20;

std::optional<uint64_t> FindRestoredVersion(const wire::Record& record) {
  if (record.admin_state().actions().empty()) return std::nullopt;
  const wire::AdminAction& action = *record.admin_state().actions().rbegin();
  if (action.request().kind() != wire::AdminRequest::ROLLBACK || action.error_code() != 0) {
    return std::nullopt;
  }
  return action.snapshot_version();
}

// Reads the block at `offset`, and advances `offset` past it.
Status ReadMessage(runtime::Directory& directory, const std::string& name, BlockType type,
                   uint64_t& offset, google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const storage::Block block, storage::ReadBlock(directory, name, offset));
  if (block.type != type || !message.ParseFromString(block.payload)) {
    return MakeError(StatusCode::kDataLoss, "{} has an unexpected block at offset {}", name,
                     offset);
  }
  offset = block.next_offset;
  return OkStatus();
}

}  // namespace

std::string GetStepFileName(const StepRun& file) {
  std::string name = fmt::format("steps-{:012}-{:012}", file.versions.first, file.versions.last);
  if (file.restored_version) name += fmt::format("-restores-{}", *file.restored_version);
  return name;
}

std::optional<StepRun> ParseStepFileName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  StepRun file;
  auto& [first, last] = file.versions;
  if (parts.size() < 3 || !absl::SimpleAtoi(parts[1], &first) ||
      !absl::SimpleAtoi(parts[2], &last) ||
      (parts.size() > 3 && !absl::SimpleAtoi(parts.back(), &file.restored_version.emplace())) ||
      first > last || file.restored_version.value_or(0) >= first || GetStepFileName(file) != name) {
    return std::nullopt;
  }
  return file;
}

Status VisitSteps(runtime::Directory& directory, const std::string& cluster_id, const StepRun& file,
                  uint64_t last_version,
                  absl::FunctionRef<Status(const archive::Step&)> visit_step) {
  NEUROCUT_CHECK(file.versions.first <= last_version && last_version <= file.versions.last);
  const std::string name = GetStepFileName(file);
  RETURN_IF_ERROR(storage::CheckFileHeader(directory, name, kArchiveFormatVersion));
  uint64_t offset = storage::kFirstBlockOffset;
  archive::StepFileHeader header;
  RETURN_IF_ERROR(ReadMessage(directory, name, BlockType::kStepFileHeader, offset, header));
  if (header.cluster_id() != cluster_id) {
    return MakeError(StatusCode::kDataLoss, "{} belongs to cluster {:?}, and not to {:?}", name,
                     header.cluster_id(), cluster_id);
  }
  archive::Step step;
  RETURN_IF_ERROR(ReadMessage(directory, name, BlockType::kArchivedStep, offset, step));
  if (step.record().version() != file.versions.first ||
      FindRestoredVersion(step.record()) != file.restored_version) {
    return MakeError(StatusCode::kDataLoss, "the first step of {} does not match its name", name);
  }
  while (step.record().version() <= last_version) {
    if (!model::IsKnownArithmeticVersion(step.record().arithmetic_version())) {
      return MakeError(StatusCode::kUnimplemented,
                       "{} uses arithmetic version {}; this build has {}", name,
                       step.record().arithmetic_version(), model::kArithmeticVersion);
    }
    RETURN_IF_ERROR(visit_step(step));
    if (step.record().version() == last_version) break;
    RETURN_IF_ERROR(ReadMessage(directory, name, BlockType::kArchivedStep, offset, step));
  }
  return OkStatus();
}

Status StepWriter::AppendStep(archive::Step step) {
  const uint64_t first_idle_version = step.record().first_idle_version();
  if (first_idle_version == 0) return AppendSingleStep(std::move(step));
  for (const auto [first, last] :
       ListGaps(index_.ListSteps(), first_idle_version, step.record().version())) {
    step.mutable_record()->set_version(first);
    RETURN_IF_ERROR(AppendSingleStep(step));
    if (first == last) continue;
    step.mutable_record()->set_version(last);
    omitted_step_ = step;
    file_.versions.last = last;
    index_.runs[file_.versions.first] = file_;
  }
  return OkStatus();
}

Status StepWriter::AppendSingleStep(archive::Step step) {
  const wire::Record& record = step.record();
  const uint64_t version = record.version();
  NEUROCUT_CHECK(index_.FindRun(version) == nullptr);
  const std::optional<uint64_t> restored_version = FindRestoredVersion(record);
  const bool starts_file = !writer_ || restored_version || version != file_.versions.last + 1 ||
                           writer_->size() >= kTargetFileBytes;
  if (starts_file) RETURN_IF_ERROR(StartFile({{version, version}, restored_version}));
  file_.versions.last = version;
  index_.runs[file_.versions.first] = file_;
  if (!starts_file && record.state() == state_ && !record.has_admin_state()) {
    omitted_step_ = std::move(step);
    return OkStatus();
  }
  state_ = record.state();
  omitted_step_.reset();
  return WriteStep(step);
}

Status StepWriter::StartFile(const StepRun& file) {
  RETURN_IF_ERROR(PublishFile());
  ASSIGN_OR_RETURN(writer_, storage::BlockWriter::Create(directory_, kIncompleteFileName,
                                                         kArchiveFormatVersion));
  file_ = file;
  archive::StepFileHeader header;
  header.set_cluster_id(cluster_id_);
  return writer_->Append(BlockType::kStepFileHeader, header.SerializeAsString()).status();
}

Status StepWriter::WriteStep(const archive::Step& step) {
  return writer_->Append(BlockType::kArchivedStep, step.SerializeAsString()).status();
}

Status StepWriter::PublishFile() {
  if (!writer_) return OkStatus();
  // A file always ends with its last version, which shows that it is not truncated.
  if (omitted_step_) RETURN_IF_ERROR(WriteStep(*std::exchange(omitted_step_, std::nullopt)));
  return std::exchange(writer_, std::nullopt)->Publish(GetStepFileName(file_));
}

}  // namespace neurocut::tools
