#include "tests/consensus/test_cluster.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "runtime/cluster_version.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;

// Below the ephemeral range. Each controller has a loopback address of its own.
constexpr uint16_t kEtcdPort = 19470;
constexpr uint16_t kNodePort = kEtcdPort + kEtcdPortCount;

template <typename Value>
Value GetOrAbort(StatusOr<Value> result) {
  EXPECT_TRUE(result.ok()) << result.status();
  NEUROCUT_CHECK(result.ok());
  return *std::move(result);
}

// The controllers share this process, so a child that one has forked for its etcd member keeps the
// listening socket of a stopped one open until the child's exec.
std::unique_ptr<transport::EventLoop> CreateEventLoop(const transport::EventLoopOptions& options) {
  StatusOr<std::unique_ptr<transport::EventLoop>> loop;
  const auto is_address_free = [&] {
    loop = transport::EventLoop::Create(options);
    return !absl::IsUnavailable(loop.status());
  };
  EXPECT_TRUE(WaitUntil(is_address_free, 10s));
  return GetOrAbort(std::move(loop));
}

transport::TlsFiles WriteTlsFiles(const fs::path& directory, const transport::Credential& authority,
                                  const std::string& name, const std::vector<std::string>& hosts) {
  const transport::Credential credential =
      GetOrAbort(transport::IssueNodeCertificate(authority, name, hosts));
  transport::TlsFiles files{directory / (name + ".ca"), directory / (name + ".crt"),
                            directory / (name + ".key")};
  std::ofstream(files.authority) << authority.certificate_pem;
  std::ofstream(files.certificate) << credential.certificate_pem;
  std::ofstream(files.key) << credential.key_pem;
  return files;
}

}  // namespace

bool WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!condition()) {
    if (BootClock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

transport::TlsFiles CreateTlsFiles(const fs::path& directory, const std::string& name) {
  return WriteTlsFiles(directory, GetOrAbort(transport::CreateCertificateAuthority(name)), name,
                       {});
}

class TestCluster::Controller : private runtime::Node {
 public:
  Controller(const transport::EventLoopOptions& loop_options, EtcdOptions options,
             std::atomic<bool>* cut_senders)
      : cut_senders_(cut_senders), loop_(CreateEventLoop(loop_options)) {
    thread_ = std::thread([this, options = std::move(options)] {
      loop_->AdoptClusterVersion(runtime::kClusterVersion5);
      consensus_ = GetOrAbort(EtcdConsensus::Create(*loop_, options));
      EXPECT_TRUE(loop_->Run(*this).ok());
      consensus_.reset();
    });
  }

  ~Controller() override {
    loop_->Stop();
    thread_.join();
  }

  // Returns the result of `function`, which runs on the controller's thread.
  template <typename Function>
  auto Call(Function function) {
    std::packaged_task task([&] { return function(*consensus_); });
    auto result = task.get_future();
    loop_->Post(std::move(task));
    return result.get();
  }

  std::future<StatusOr<runtime::RegisterValue>> StartSwap(int64_t expected_revision,
                                                          const std::string& bytes) {
    std::promise<StatusOr<runtime::RegisterValue>> promise;
    auto result = promise.get_future();
    loop_->Post([=, this, promise = std::move(promise)]() mutable {
      consensus_->CompareAndSwap(expected_revision, bytes,
                                 [promise = std::move(promise)](auto value) mutable {
                                   promise.set_value(std::move(value));
                                 });
    });
    return result;
  }

  transport::EventLoop& loop() { return *loop_; }

 private:
  void HandleMessage(NodeId sender, wire::Envelope& message) override {
    if (cut_senders_[loop_->topology().GetControllerIndex(sender)]) return;
    consensus_->HandleMessage(sender, message);
  }
  void HandleLinkFailure(NodeId peer) override { consensus_->HandleLinkFailure(peer); }
  TimePoint Advance() override { return consensus_->Advance(); }

  std::atomic<bool>* cut_senders_;
  std::unique_ptr<transport::EventLoop> loop_;
  std::unique_ptr<EtcdConsensus> consensus_;
  std::thread thread_;
};

TestCluster::TestCluster(uint32_t controller_count, bool use_tls)
    : cut_links_(size_t{controller_count} * controller_count), controllers_(controller_count) {
  std::string pattern = fs::temp_directory_path() / "neurocut-consensus-XXXXXX";
  NEUROCUT_CHECK(mkdtemp(pattern.data()) != nullptr);
  root_ = pattern;
  options_.cluster_id = root_.filename();
  std::vector<std::string> hosts;
  for (uint32_t index = 0; index < controller_count; ++index) {
    options_.addresses.push_back(AllocateAddress());
    hosts.push_back(options_.addresses.back().host);
  }
  if (use_tls) {
    options_.tls = WriteTlsFiles(
        root_, GetOrAbort(transport::CreateCertificateAuthority("cluster")), "c0", hosts);
  }
}

TestCluster::~TestCluster() {
  KillAll();
  fs::remove_all(root_);
}

transport::Address TestCluster::AllocateAddress() {
  const int pid = getpid();
  return {fmt::format("127.{}.{}.{}", 1 + pid / 256 % 254, pid % 256, 1 + address_count_++ % 254),
          kEtcdPort};
}

std::vector<transport::Address> TestCluster::ListNodeAddresses() const {
  std::vector<transport::Address> addresses = options_.addresses;
  for (transport::Address& address : addresses) address.port = kNodePort;
  return addresses;
}

fs::path TestCluster::GetDirectory(uint32_t index) const { return root_ / std::to_string(index); }

void TestCluster::Start(uint32_t index) {
  runtime::Topology topology{.groups = {0, 1}, .controller_count = size(), .gateway_count = 0};
  for (uint32_t each = 0; each < size(); ++each) topology.names.push_back(fmt::format("c{}", each));
  EtcdOptions options = options_;
  options.data_directory = GetDirectory(index);
  options.listen_host = options.addresses[index].host;
  const std::lock_guard lock(mutex_);
  controllers_[index] = std::make_unique<Controller>(
      transport::EventLoopOptions{.self = topology.GetController(index),
                                  .topology = topology,
                                  .addresses = ListNodeAddresses(),
                                  .listen_address = ListNodeAddresses()[index],
                                  .cluster_id = options.cluster_id,
                                  .stop_on_signals = false},
      options, &cut_links_[size_t{index} * size()]);
}

void TestCluster::StartAll() {
  for (uint32_t index = 0; index < size(); ++index) {
    if (!IsRunning(index)) Start(index);
  }
}

void TestCluster::Kill(uint32_t index) {
  const std::lock_guard lock(mutex_);
  controllers_[index].reset();
}

void TestCluster::Stop(uint32_t index) {
  std::atomic<bool> is_finished = false;
  controllers_[index]->Call(
      [&](EtcdConsensus& each) { each.HandOver([&] { is_finished = true; }); });
  EXPECT_TRUE(WaitUntil([&] { return is_finished.load(); }));
  Kill(index);
}

void TestCluster::KillAll() {
  for (uint32_t index = 0; index < size(); ++index) SignalMember(index, SIGKILL);
  for (uint32_t index = 0; index < size(); ++index) Kill(index);
}

void TestCluster::SignalMember(uint32_t index, int signal) {
  if (!IsRunning(index)) return;
  controllers_[index]->Call([&](EtcdConsensus&) {
    // The member is the only child of the controller's thread.
    pid_t pid = 0;
    if (std::ifstream("/proc/thread-self/children") >> pid) kill(pid, signal);
  });
}

void TestCluster::SetLinkCut(uint32_t sender, uint32_t receiver, bool is_cut) {
  cut_links_[receiver * size() + sender] = is_cut;
}

void TestCluster::WipeDisk(uint32_t index) { fs::remove_all(GetDirectory(index)); }

void TestCluster::SaveDisk(uint32_t index) {
  const fs::path saved = GetDirectory(index).concat(".saved");
  fs::remove_all(saved);
  fs::copy(GetDirectory(index), saved, fs::copy_options::recursive);
}

void TestCluster::RestoreDisk(uint32_t index) {
  WipeDisk(index);
  const fs::path saved = GetDirectory(index).concat(".saved");
  if (fs::exists(saved)) fs::copy(saved, GetDirectory(index), fs::copy_options::recursive);
}

void TestCluster::MoveToNewAddress(uint32_t index, bool updates_other_controllers) {
  options_.addresses[index] = AllocateAddress();
  if (!updates_other_controllers) return;
  for (const auto& controller : controllers_) {
    if (!controller) continue;
    controller->loop().UpdateAddresses(ListNodeAddresses());
    controller->Call([&](EtcdConsensus& each) { each.UpdateAddresses(options_.addresses); });
  }
}

std::string TestCluster::DescribeState(uint32_t index) {
  return controllers_[index]->Call([](EtcdConsensus& each) { return each.DescribeState(); });
}

bool TestCluster::IsVoting(uint32_t index) {
  return IsRunning(index) &&
         controllers_[index]->Call([](EtcdConsensus& each) { return each.IsMemberVoting(); });
}

bool TestCluster::WaitForVoters() {
  return WaitUntil([&] {
    for (uint32_t index = 0; index < size(); ++index) {
      if (IsRunning(index) && !IsVoting(index)) return false;
    }
    return true;
  });
}

bool TestCluster::WaitForState(uint32_t index, const std::string& text) {
  return WaitUntil([&] { return DescribeState(index).contains(text); });
}

StatusOr<runtime::RegisterValue> TestCluster::CompareAndSwap(uint32_t index,
                                                             int64_t expected_revision,
                                                             const std::string& bytes) {
  std::unique_lock lock(mutex_);
  if (!IsRunning(index)) return absl::UnavailableError("the controller is not running");
  auto result = controllers_[index]->StartSwap(expected_revision, bytes);
  lock.unlock();
  try {
    return result.get();
  } catch (const std::future_error&) {
    return absl::UnavailableError("the controller was killed");
  }
}

runtime::RegisterValue TestCluster::SwapUntilKnown(uint32_t index, int64_t expected_revision,
                                                   const std::string& bytes) {
  StatusOr<runtime::RegisterValue> result;
  WaitUntil([&] { return (result = CompareAndSwap(index, expected_revision, bytes)).ok(); });
  EXPECT_TRUE(result.ok()) << result.status() << "; " << DescribeState(index);
  return result.value_or(runtime::RegisterValue{.revision = -1});
}

runtime::RegisterValue TestCluster::Read(uint32_t index) {
  return SwapUntilKnown(index, runtime::ConsensusRegister::kImpossibleRevision, "");
}

int64_t TestCluster::WriteSequence(uint32_t index, int count) {
  int64_t revision = Read(index).revision;
  for (; count > 0 && revision >= 0; --count) {
    revision = SwapUntilKnown(index, revision, std::to_string(revision + 1)).revision;
  }
  return revision;
}

}  // namespace neurocut::consensus
