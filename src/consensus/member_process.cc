#include "consensus/member_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <system_error>
#include <vector>

#include "base/files.h"
#include "base/log_rotation.h"
#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxLogBytes = 2 << 20;
constexpr Duration kHeartbeatInterval = 20ms;
// Best effort: without the privilege, etcd keeps the controller's priority.
constexpr int kNiceValue = -10;
constexpr int kExecFailureCode = 127;

std::string FormatUrl(bool has_tls, std::string host, int port) {
  return fmt::format("{}://{}", has_tls ? "https" : "http",
                     transport::Address{std::move(host), static_cast<uint16_t>(port)}.ToString());
}

std::vector<std::string> BuildArguments(const EtcdOptions& options, const MemberLaunch& launch) {
  const transport::Address& address = options.addresses[launch.controller_index];
  const std::string name = GetMemberName(launch.controller_index);
  const bool has_tls = options.tls.has_value();
  const std::string peer_url = GetPeerUrl(options, launch.controller_index);
  std::vector<std::string> arguments = {
      options.etcd_binary, "--name=" + name, "--data-dir=" + launch.directory.string(),
      "--listen-client-urls=" + FormatUrl(has_tls, options.listen_host, address.port),
      "--listen-peer-urls=" + FormatUrl(/*has_tls=*/true, options.listen_host, address.port + 1),
      "--advertise-client-urls=" + FormatUrl(has_tls, address.host, address.port),
      "--initial-advertise-peer-urls=" + peer_url, "--initial-cluster=" + name + "=" + peer_url,
      "--initial-cluster-state=existing",
      fmt::format("--heartbeat-interval={}", kHeartbeatInterval / 1ms),
      fmt::format("--election-timeout={}", launch.election_timeout / 1ms), "--pre-vote=true",
      // PlanMembershipChange has a stricter rule. etcd's refuses changes while any member is down.
      "--strict-reconfig-check=false", "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10s", "--snapshot-count=2000", "--max-snapshots=2",
      "--max-wals=2", "--enable-v2=false", "--logger=zap", "--log-level=warn",
      "--log-outputs=stderr"};
  if (options.tls) {
    const fs::path& trusted_file = options.controller_authorities.empty()
                                       ? options.tls->authority
                                       : options.controller_authorities;
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.push_back(prefix + "client-cert-auth=true");
      arguments.push_back(prefix + "trusted-ca-file=" + trusted_file.string());
      arguments.push_back(prefix + "cert-file=" + options.tls->certificate.string());
      arguments.push_back(prefix + "key-file=" + options.tls->key.string());
    }
    if (!options.revocation_list.empty()) {
      arguments.push_back("--client-crl-file=" + options.revocation_list.string());
      arguments.push_back("--peer-crl-file=" + options.revocation_list.string());
    }
    // The authority's signature identifies a peer; its source address may be translated.
    arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
  } else {
    arguments.push_back(fmt::format("--host-whitelist={}", kEtcdHostField));
    // The peer port checks no Host. Browsers refuse its self-signed certificate, and peers accept
    // it.
    arguments.emplace_back("--peer-auto-tls=true");
  }
  return arguments;
}

// Runs between fork and exec, so it makes async-signal-safe calls only.
[[noreturn]] void ExecuteChild(pid_t parent_pid, int log_descriptor, int inherited_descriptor,
                               char* const* arguments) {
  // No ETCD_* or proxy variable of the controller reaches etcd.
  static constexpr std::array<const char*, 3> kEnvironment = {"GOMAXPROCS=2",
#if defined(__aarch64__)
                                                              "ETCD_UNSUPPORTED_ARCH=arm64",
#endif
                                                              nullptr};
  constexpr int kInheritedDescriptor = 3;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid &&
      dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      dup2(inherited_descriptor, kInheritedDescriptor) >= 0 &&
      fcntl(kInheritedDescriptor, F_SETFD, 0) == 0) {
    closefrom(kInheritedDescriptor + 1);
    execve(arguments[0], arguments, const_cast<char* const*>(kEnvironment.data()));
  }
  _exit(kExecFailureCode);
}

// Returns the last fatal message in the log, or else its last line.
std::string FindFailureLine(const fs::path& log_path) {
  constexpr std::streamoff kTailBytes = 16 << 10;
  constexpr size_t kMaxLineBytes = 400;
  std::ifstream log(log_path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kTailBytes));
  std::string last_line;
  std::string fatal_line;
  for (std::string line; std::getline(log, line);) {
    if (line.starts_with("panic:") || line.contains(R"("level":"fatal")")) fatal_line = line;
    if (!line.empty()) last_line = line;
  }
  return (fatal_line.empty() ? last_line : fatal_line).substr(0, kMaxLineBytes);
}

// Returns the first line of the output of `etcd --version`.
StatusOr<std::string> ReadVersionLine(const fs::path& binary) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return MakeSystemError("create", "a pipe");
  const FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  const std::array<const char*, 3> arguments = {binary.c_str(), "--version", nullptr};
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("start", binary);
  if (pid == 0) {
    ExecuteChild(parent_pid, writer.get(), writer.get(),
                 const_cast<char* const*>(arguments.data()));
  }
  writer = FileDescriptor();
  const StatusOr<std::string> output = ReadToEnd(reader, binary);
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  if (!output.ok()) return output.status();
  return output->substr(0, output->find('\n'));
}

// The bootstrap protocol parses the member's files, and relies on the order in which etcd 3.4
// writes them.
Status CheckEtcdVersion(const fs::path& binary) {
  constexpr std::string_view kPrefix = "etcd Version: 3.4.";
  constexpr int kMinPatchLevel = 23;
  ASSIGN_OR_RETURN(const std::string line, ReadVersionLine(binary));
  if (int patch_level = 0; line.starts_with(kPrefix) &&
                           absl::SimpleAtoi(line.substr(kPrefix.size()), &patch_level) &&
                           patch_level >= kMinPatchLevel) {
    return OkStatus();
  }
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} reports '{}'; expected etcd 3.4.{} or a later 3.4 release", binary.string(),
                   line, kMinPatchLevel);
}

}  // namespace

StatusOr<fs::path> FindEtcdBinary(const fs::path& configured_path) {
  std::error_code error;
  std::vector<fs::path> candidates = {configured_path};
  if (configured_path.empty()) {
    const fs::path prefix = fs::read_symlink("/proc/self/exe", error).parent_path().parent_path();
    candidates = {prefix / "libexec/etcd", prefix / "bin/etcd"};
    const char* search_path = std::getenv("PATH");
    for (const auto directory : absl::StrSplit(search_path ? search_path : "/usr/bin", ':')) {
      if (!directory.empty()) candidates.push_back(fs::path(std::string(directory)) / "etcd");
    }
  }
  Status version_status;
  for (const fs::path& candidate : candidates) {
    if (fs::is_regular_file(candidate, error) && access(candidate.c_str(), X_OK) == 0) {
      const Status status = CheckEtcdVersion(candidate);
      if (status.ok()) return fs::absolute(candidate, error);
      version_status.Update(status);
    }
  }
  RETURN_IF_ERROR(version_status);
  return MakeError(StatusCode::kNotFound, "no etcd executable at {}{}", candidates[0].string(),
                   configured_path.empty() ? " or in PATH; install the etcd-server package" : "");
}

std::string GetPeerUrl(const EtcdOptions& options, uint32_t controller_index) {
  const transport::Address& address = options.addresses[controller_index];
  return FormatUrl(/*has_tls=*/true, address.host, address.port + 1);
}

StatusOr<std::unique_ptr<MemberProcess>> MemberProcess::Start(const EtcdOptions& options,
                                                              const MemberLaunch& launch) {
  std::vector<std::string> arguments = BuildArguments(options, launch);
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(), [](auto& s) { return s.data(); });

  const fs::path log_path = options.data_directory / "etcd.log";
  std::error_code ignored;
  fs::rename(log_path, log_path.string() + ".1", ignored);
  const int log_descriptor =
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const pid_t parent_pid = getpid();
  const pid_t pid = log_descriptor < 0 ? -1 : fork();
  if (pid == 0) {
    ExecuteChild(parent_pid, log_descriptor, launch.inherited_descriptor, argument_pointers.data());
  }
  const int error_number = errno;
  if (log_descriptor >= 0) close(log_descriptor);
  if (pid < 0) {
    return MakeError(StatusCode::kUnavailable, "cannot start etcd with log file {}: {}",
                     log_path.string(), std::generic_category().message(error_number));
  }
  return std::unique_ptr<MemberProcess>(new MemberProcess(pid, log_path));
}

MemberProcess::~MemberProcess() {
  Kill();
  while (pid_ != 0 && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void MemberProcess::Kill() const {
  if (pid_ != 0) kill(pid_, SIGKILL);
}

Status MemberProcess::CheckRunning() {
  if (pid_ == 0) return exit_status_;
  int status = 0;
  if (waitpid(pid_, &status, WNOHANG) == 0) {
    RotateLogFile(log_path_, kMaxLogBytes);
    return OkStatus();
  }
  pid_ = 0;
  std::error_code error;
  // On a full disk the log cannot name the cause, so the free space is included.
  exit_status_ =
      WIFSIGNALED(status)
          ? MakeError(StatusCode::kUnavailable, "the member ended with signal {}", WTERMSIG(status))
          : MakeError(StatusCode::kUnavailable,
                      "the member ended with exit code {} ({} MB free); {}: {}",
                      WEXITSTATUS(status),
                      fs::space(log_path_.parent_path(), error).available / 1'000'000,
                      log_path_.string(), FindFailureLine(log_path_));
  return exit_status_;
}

}  // namespace neurocut::consensus
