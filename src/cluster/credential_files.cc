#include "cluster/credential_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/replace_file.h"
#include "cluster/files.h"
#include "transport/revocation_list.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthorityKeyFileName = "ca.key";
constexpr std::string_view kLocalEtcdDirectoryName = "etcd-credentials";

struct TokenFile {
  std::string_view name;
  api::Rights rights;
};

constexpr std::array<TokenFile, 4> kTokenFiles = {{{"score.token", {.can_score = true}},
                                                   {"train.token", {.can_train = true}},
                                                   {"monitor.token", {.can_monitor = true}},
                                                   {kAdminTokenFileName, {.is_admin = true}}}};

Status WriteCredential(const transport::Credential& credential, const fs::path& certificate_path,
                       const fs::path& key_path) {
  RETURN_IF_ERROR(WriteFileAtomically(key_path, credential.key_pem, FileAccess::kOwnerOnly));
  return WriteFileAtomically(certificate_path, credential.certificate_pem);
}

StatusOr<transport::Credential> ReadAuthority(const fs::path& authority_directory) {
  transport::Credential authority;
  ASSIGN_OR_RETURN(authority.certificate_pem,
                   ReadWholeFile(authority_directory / kAuthorityFileName));
  ASSIGN_OR_RETURN(authority.key_pem, ReadWholeFile(authority_directory / kAuthorityKeyFileName));
  return authority;
}

Status CopyCredentialFile(const fs::path& source_directory, std::string_view name,
                          const fs::path& directory, FileAccess access) {
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(source_directory / name));
  return WriteFileAtomically(directory / name, content, access);
}

// RFC 6750, section 2.1.
bool IsTokenCharacter(char character) {
  return absl::ascii_isalnum(character) || std::string_view("-._~+/=").contains(character);
}

Status WriteNodeCertificate(const transport::Credential& authority, const NodeConfig& node,
                            const transport::TlsFiles& files) {
  const std::string name = transport::GetCertificateName(node.name, node.replacement_count());
  ASSIGN_OR_RETURN(const transport::Credential credential,
                   node.role == runtime::Role::kController
                       ? transport::IssueControllerCertificate(authority, name, node.host)
                       : transport::IssueNodeCertificate(authority, name, {&node.host, 1}));
  return WriteCredential(credential, files.certificate, files.key);
}

}  // namespace

StatusOr<std::vector<std::string>> ReadTokenFile(const fs::path& path) {
  constexpr size_t kMinTokenLength = 32;
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(path));
  std::vector<std::string> secrets =
      absl::StrSplit(content, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  for (const std::string& secret : secrets) {
    if (api::IsTokenHash(secret)) continue;
    if (secret.size() < kMinTokenLength) {
      return MakeError(StatusCode::kInvalidArgument, "{}: a token has fewer than {} characters",
                       path.string(), kMinTokenLength);
    }
    if (!std::ranges::all_of(secret, IsTokenCharacter)) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "{}: a token may have only letters, digits and -._~+/=, and the file takes no comments",
          path.string());
    }
  }
  return secrets;
}

Status CreateAuthorityFiles(const fs::path& authority_directory, const std::string& cluster_id) {
  ASSIGN_OR_RETURN(const transport::Credential authority,
                   transport::CreateCertificateAuthority("neurocut " + cluster_id));
  RETURN_IF_ERROR(WriteCredential(authority, authority_directory / kAuthorityFileName,
                                  authority_directory / kAuthorityKeyFileName));
  for (const TokenFile& file : kTokenFiles) {
    ASSIGN_OR_RETURN(const std::string token, transport::GenerateBearerToken());
    RETURN_IF_ERROR(
        WriteFileAtomically(authority_directory / file.name, token + "\n", FileAccess::kOwnerOnly));
  }
  return CreateEtcdAuthorityFile(authority_directory, {});
}

Status CreateEtcdAuthorityFile(const fs::path& authority_directory,
                               std::span<const fs::path> earlier_certificates) {
  ASSIGN_OR_RETURN(const transport::Credential authority, ReadAuthority(authority_directory));
  ASSIGN_OR_RETURN(std::string content, transport::CreateControllerAuthorities(authority));
  for (const fs::path& path : earlier_certificates) {
    // etcd would not start with a malformed certificate.
    RETURN_IF_ERROR(transport::ReadSerialNumber(path).status());
    ASSIGN_OR_RETURN(const std::string certificate, ReadWholeFile(path));
    content += "\n" + certificate;
  }
  return WriteFileAtomically(authority_directory / kEtcdAuthorityFileName, content);
}

Status WriteNodeCredentials(const fs::path& authority_directory, const NodeConfig& node,
                            const fs::path& directory) {
  ASSIGN_OR_RETURN(const transport::Credential authority, ReadAuthority(authority_directory));
  const transport::TlsFiles files = GetTlsFiles(directory, node.name);
  RETURN_IF_ERROR(WriteNodeCertificate(authority, node, files));
  RETURN_IF_ERROR(WriteRoleCredentials(authority_directory, node.role, directory));
  return WriteFileAtomically(files.authority, authority.certificate_pem);
}

Status WriteRoleCredentials(const fs::path& authority_directory, runtime::Role role,
                            const fs::path& directory) {
  if (role == runtime::Role::kController &&
      PathExists(authority_directory / kEtcdAuthorityFileName)) {
    return CopyCredentialFile(authority_directory, kEtcdAuthorityFileName, directory,
                              FileAccess::kPublic);
  }
  if (role != runtime::Role::kGateway) return OkStatus();
  // The files keep their names, so that copying them to a host overwrites its plain tokens.
  for (const TokenFile& file : kTokenFiles) {
    ASSIGN_OR_RETURN(const std::vector<std::string> secrets,
                     ReadTokenFile(authority_directory / file.name));
    std::string hashes;
    for (const std::string& secret : secrets) {
      hashes += (api::IsTokenHash(secret) ? secret : api::HashToken(secret)) + "\n";
    }
    RETURN_IF_ERROR(WriteFileAtomically(directory / file.name, hashes, FileAccess::kOwnerOnly));
  }
  return OkStatus();
}

Status WriteClientCredentials(const fs::path& authority_directory, const fs::path& directory) {
  for (const TokenFile& file : kTokenFiles) {
    ASSIGN_OR_RETURN(std::vector<std::string> secrets,
                     ReadTokenFile(authority_directory / file.name));
    std::erase_if(secrets, api::IsTokenHash);
    RETURN_IF_ERROR(WriteFileAtomically(directory / file.name,
                                        secrets.empty() ? "" : secrets.back() + "\n",
                                        FileAccess::kOwnerOnly));
  }
  return CopyCredentialFile(authority_directory, kAuthorityFileName, directory,
                            FileAccess::kPublic);
}

Status WriteBrowserCertificate(const fs::path& authority_directory, const ClusterConfig& config,
                               const fs::path& directory) {
  ASSIGN_OR_RETURN(const transport::Credential authority, ReadAuthority(authority_directory));
  std::vector<std::string> hosts;
  for (const NodeConfig& node : config.ListPresentNodes()) {
    if (node.role == runtime::Role::kGateway) hosts.push_back(node.host);
  }
  ASSIGN_OR_RETURN(const std::string certificate,
                   transport::CreateConstrainedAuthority(authority, hosts));
  return WriteFileAtomically(directory / "browser.crt", certificate);
}

transport::TlsFiles GetTlsFiles(const fs::path& directory, const std::string& node_name) {
  return {.authority = directory / kAuthorityFileName,
          .certificate = directory / (node_name + ".crt"),
          .key = directory / (node_name + ".key")};
}

Status CreateLocalEtcdCredentials(const ClusterConfig& config, const fs::path& config_directory) {
  // The authority's key is not stored, so it certifies nothing else.
  ASSIGN_OR_RETURN(const transport::Credential authority,
                   transport::CreateCertificateAuthority("neurocut etcd"));
  const fs::path directory = config_directory / kLocalEtcdDirectoryName;
  const fs::path staging = directory.string() + ".partial";
  std::error_code ignored;
  fs::remove_all(staging, ignored);
  for (const NodeConfig& node : config.nodes) {
    if (node.role != runtime::Role::kController) continue;
    RETURN_IF_ERROR(WriteNodeCertificate(authority, node, GetTlsFiles(staging, node.name)));
  }
  RETURN_IF_ERROR(WriteFileAtomically(staging / kAuthorityFileName, authority.certificate_pem));
  fs::remove_all(directory, ignored);
  if (rename(staging.c_str(), directory.c_str()) != 0) return MakeSystemError("create", directory);
  return SyncPath(config_directory);
}

transport::TlsFiles GetLocalEtcdFiles(const fs::path& config_directory,
                                      const std::string& node_name) {
  return GetTlsFiles(config_directory / kLocalEtcdDirectoryName, node_name);
}

StatusOr<std::vector<api::BearerToken>> ReadTokens(const fs::path& directory) {
  std::vector<api::BearerToken> tokens;
  for (const TokenFile& file : kTokenFiles) {
    ASSIGN_OR_RETURN(const std::vector<std::string> secrets, ReadTokenFile(directory / file.name));
    for (const std::string& secret : secrets) tokens.push_back({secret, file.rights});
  }
  if (tokens.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the token files in {} are all empty",
                     directory.string());
  }
  return tokens;
}

}  // namespace neurocut::cluster
