#include "net/host_resolver.h"

#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>

namespace nimbara::net {
namespace {

struct LookupResult {
  ErrorCode error;
  std::vector<asio::ip::address> addresses;
};

LookupResult run_blocking_lookup(const std::string& host) {
  asio::io_context context;
  LookupResult result;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "", result.error))
    result.addresses.push_back(entry.endpoint().address());
  return result;
}

class ResolverService final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit ResolverService(asio::io_context& context) : service(context) {}

  void add_request(const std::string& host, ResolveHandler handler) {
    std::vector<ResolveHandler>& handlers = handlers_by_host_[host];
    handlers.push_back(std::move(handler));
    if (handlers.size() > 1) return;
    try {
      std::thread([this, lifetime = lifetime_, host] {
        LookupResult result = run_blocking_lookup(host);
        const std::scoped_lock lock(lifetime->mutex);
        if (!lifetime->is_shut_down) post_result(host, std::move(result));
      }).detach();
    } catch (const std::system_error& error) {
      post_result(host, {{error.code().value(), boost::system::system_category()}, {}});
    }
  }

 private:
  // A lookup's thread may outlive the service.
  struct Lifetime {
    std::mutex mutex;
    bool is_shut_down = false;
  };

  void post_result(const std::string& host, LookupResult result) {
    asio::post(get_io_context(), [this, host, result = std::move(result)] {
      const auto entry = handlers_by_host_.extract(host);
      for (const ResolveHandler& handler : entry.mapped()) handler(result.error, result.addresses);
    });
  }

  void shutdown() override {
    const std::scoped_lock lock(lifetime_->mutex);
    lifetime_->is_shut_down = true;
    handlers_by_host_.clear();
  }

  std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
  std::map<std::string, std::vector<ResolveHandler>> handlers_by_host_;
};

}  // namespace

void resolve_host(const Executor& executor, const std::string& host, ResolveHandler handler) {
  asio::use_service<ResolverService>(executor.context()).add_request(host, std::move(handler));
}

}  // namespace nimbara::net
