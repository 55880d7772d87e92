// Host name lookups that neither block the io_context nor wait for each other.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "base/status.h"
#include "transport/address.h"

namespace neurocut::transport {

using LookupResult = StatusOr<std::vector<boost::asio::ip::tcp::endpoint>>;
using LookupHandler = std::move_only_function<void(const LookupResult&)>;

// Calls `handler` on the io_context's thread, after this call has returned, unless the handler has
// been destroyed by then. Call it on that thread.
//
// Each address has at most one lookup in progress, on a thread of its own, and later requests share
// it. Endpoints that arrive after all their handlers were destroyed go to the next request, so a
// caller that retries succeeds even if every lookup takes longer than its timeout. The destruction
// of the io_context does not wait for lookups.
void ResolveAddress(boost::asio::io_context& io_context, const Address& address,
                    std::weak_ptr<LookupHandler> handler);

}  // namespace neurocut::transport
