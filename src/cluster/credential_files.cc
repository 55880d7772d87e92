#include "cluster/credential_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "cluster/files.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthorityKeyFileName = "ca.key";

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

StatusOr<std::vector<std::string>> ReadTokenFile(const fs::path& path) {
  constexpr size_t kMinTokenLength = 32;
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(path));
  std::vector<std::string> secrets =
      absl::StrSplit(content, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  for (const std::string& secret : secrets) {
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

}  // namespace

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
  return OkStatus();
}

Status WriteNodeCredentials(const fs::path& authority_directory, const NodeConfig& node,
                            const fs::path& directory) {
  ASSIGN_OR_RETURN(const transport::Credential authority, ReadAuthority(authority_directory));
  const std::string name = transport::GetCertificateName(node.name, node.replacement_count());
  ASSIGN_OR_RETURN(const transport::Credential credential,
                   transport::IssueNodeCertificate(authority, name, {&node.host, 1}));
  const transport::TlsFiles files = GetTlsFiles(directory, node.name);
  RETURN_IF_ERROR(WriteCredential(credential, files.certificate, files.key));
  if (node.role == runtime::Role::kGateway) {
    RETURN_IF_ERROR(WriteGatewayTokens(authority_directory, directory));
  }
  return WriteFileAtomically(files.authority, authority.certificate_pem);
}

Status WriteGatewayTokens(const fs::path& authority_directory, const fs::path& directory) {
  for (const TokenFile& file : kTokenFiles) {
    RETURN_IF_ERROR(
        CopyCredentialFile(authority_directory, file.name, directory, FileAccess::kOwnerOnly));
  }
  return OkStatus();
}

Status WriteClientCredentials(const fs::path& authority_directory, const fs::path& directory) {
  for (const TokenFile& file : kTokenFiles) {
    ASSIGN_OR_RETURN(const std::vector<std::string> secrets,
                     ReadTokenFile(authority_directory / file.name));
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
