#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "transport/address.h"
#include "transport/credentials.h"

namespace neurocut::consensus {

// Each controller's etcd member listens on this many consecutive ports: client, then peer.
inline constexpr uint16_t kEtcdPortCount = 2;

struct EtcdOptions {
  // Created if missing. Nothing else may use it; choose a subdirectory of the node's directory.
  std::filesystem::path data_directory;
  // If empty: ../libexec/etcd or ../bin/etcd relative to this executable's directory, else PATH.
  std::filesystem::path etcd_binary;
  // One for each controller: its host and the first of its kEtcdPortCount ports.
  std::vector<transport::Address> addresses;
  // An IP address or "localhost". Must be loopback unless `tls` is set.
  std::string listen_host = "127.0.0.1";
  // If set, both ports require a certificate signed by tls->authority.
  std::optional<transport::TlsFiles> tls;
  // If set, the member trusts this file instead of tls->authority, and so only controllers.
  std::filesystem::path controller_authorities;
  // If set, both ports refuse the certificates that this file lists. etcd reads it for each
  // connection, so it may be replaced while the member runs. Requires `tls`.
  std::filesystem::path revocation_list;
  // Data of a cluster with another id is refused.
  std::string cluster_id;
  // Lets the cold start with this BootstrapProtocol::FindOutageId proceed with a bare majority of
  // controllers and a single copy. It loses acknowledged writes if one of their disks is old or
  // empty, so set it only when the other controllers cannot be brought back; see
  // journal/etcd-start-gate.md.
  std::string accepted_outage_id;
};

}  // namespace neurocut::consensus
