#include "scoring/overload_exchange.h"

#include <algorithm>
#include <vector>

#include "runtime/cluster_version.h"

namespace neurocut::scoring {
namespace {

// Fewer of the peers may be overloaded by their own slow hosts.
constexpr double kMinOverloadedPeerShare = 0.25;

}  // namespace

void OverloadExchange::HandleReport(NodeId peer, float rate) {
  if (rate > 0) reports_[peer] = {rate, environment_.GetTime()};
}

void OverloadExchange::Advance() {
  const TimePoint now = environment_.GetTime();
  if (now < next_time_) return;
  const runtime::Tuning& tuning = environment_.tuning();
  next_time_ = now + tuning.GetPollInterval();
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> peers;
  for (const NodeId peer : topology.gateways) {
    if (peer != environment_.self() && topology.IsActive(peer)) peers.push_back(peer);
  }
  if (const std::optional<double> rate = admission_.TakeOverloadRate();
      rate && !peers.empty() && environment_.GetClusterVersion() >= runtime::kClusterVersion5) {
    wire::Envelope message;
    message.set_overload_rate(static_cast<float>(*rate));
    environment_.Multicast(peers, message);
  }

  std::erase_if(reports_,
                [&](const auto& entry) { return now > entry.second.time + tuning.link_timeout; });
  std::vector<double> rates;
  rates.reserve(reports_.size());
  for (const auto& [peer, report] : reports_) rates.push_back(report.rate);
  if (rates.empty() || static_cast<double>(rates.size()) <
                           kMinOverloadedPeerShare * static_cast<double>(peers.size())) {
    return admission_.set_fair_rate(std::nullopt);
  }
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  admission_.set_fair_rate(*median);
}

}  // namespace neurocut::scoring
