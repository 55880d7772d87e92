#include "transport/name_resolver.h"

#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

Status MakeLookupError(const Address& address, std::string_view cause) {
  return MakeError(StatusCode::kUnavailable, "cannot resolve {}: {}", address.host, cause);
}

// Blocks for as long as the system's resolver does.
LookupResult LookUpEndpoints(const Address& address) {
  asio::io_context io_context;
  boost::system::error_code error;
  const auto entries = tcp::resolver(io_context)
                           .resolve(address.host, std::to_string(address.port),
                                    tcp::resolver::numeric_service, error);
  if (error) return MakeLookupError(address, error.message());
  return std::vector<tcp::endpoint>(entries.begin(), entries.end());
}

// One for each io_context. Asio's own service runs all lookups on one thread, and joins it.
class NameResolver final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit NameResolver(asio::io_context& io_context) : service(io_context) {}

  void AddRequest(const Address& address, std::weak_ptr<LookupHandler> handler) {
    const auto [entry, is_new] = lookups_.try_emplace(address.ToString());
    Lookup& lookup = entry->second;
    std::erase_if(lookup.handlers, [](const auto& each) { return each.expired(); });
    lookup.handlers.push_back(std::move(handler));
    if (is_new) return StartLookup(address);
    if (auto result = std::exchange(lookup.undelivered_result, std::nullopt)) {
      PostResult(address, *std::move(result));
    }
  }

 private:
  struct Lookup {
    std::vector<std::weak_ptr<LookupHandler>> handlers;
    std::optional<LookupResult> undelivered_result;
  };
  // Shared with the lookup threads, which may outlive this object.
  struct Lifetime {
    std::mutex mutex;
    bool is_shut_down = false;
  };

  void shutdown() override {
    const std::lock_guard lock(lifetime_->mutex);
    lifetime_->is_shut_down = true;
  }

  void StartLookup(const Address& address) try {
    std::thread([this, address, lifetime = lifetime_] {
      LookupResult result = LookUpEndpoints(address);
      const std::lock_guard lock(lifetime->mutex);
      if (!lifetime->is_shut_down) PostResult(address, std::move(result));
    }).detach();
  } catch (const std::system_error& error) {
    PostResult(address, MakeLookupError(address, error.what()));
  }

  // Thread-safe.
  void PostResult(const Address& address, LookupResult result) {
    asio::post(get_io_context(), [this, key = address.ToString(), result = std::move(result)] {
      DeliverResult(key, result);
    });
  }

  void DeliverResult(const std::string& key, const LookupResult& result) {
    const auto entry = lookups_.extract(key);
    bool is_delivered = false;
    for (const std::weak_ptr<LookupHandler>& weak_handler : entry.mapped().handlers) {
      if (const auto handler = weak_handler.lock()) {
        is_delivered = true;
        (*handler)(result);
      }
    }
    if (!is_delivered && result.ok()) lookups_[key].undelivered_result = result;
  }

  const std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
  std::map<std::string, Lookup> lookups_;  // By Address::ToString.
};

}  // namespace

void ResolveAddress(asio::io_context& io_context, const Address& address,
                    std::weak_ptr<LookupHandler> handler) {
  asio::use_service<NameResolver>(io_context).AddRequest(address, std::move(handler));
}

}  // namespace neurocut::transport
