#include "api/background_parser.h"

#include <boost/asio/post.hpp>

namespace neurocut::api {
namespace {

// The budget of the first thread, as a multiple of a serving thread's.
constexpr size_t kBudgetFactor = 32;

}  // namespace

BackgroundParser::BackgroundParser(const HttpServerOptions& options,
                                   runtime::TrafficCounters* traffic)
    : max_bounded_work_(kBudgetFactor * options.limits.max_inline_body_bytes),
      bounded_parser_(options.settings, options.model_name, traffic),
      unbounded_parser_(options.settings, options.model_name, traffic) {}

BackgroundParser::~BackgroundParser() {
  for (boost::asio::thread_pool* thread : {&bounded_thread_, &unbounded_thread_}) {
    thread->stop();
    thread->join();
  }
}

void BackgroundParser::SubmitJob(ParseJob job) {
  boost::asio::post(bounded_thread_, [this, job = std::move(job)]() mutable {
    if (job(bounded_parser_, max_bounded_work_)) return;
    boost::asio::post(unbounded_thread_, [this, job = std::move(job)]() mutable {
      NEUROCUT_CHECK(job(unbounded_parser_, ParseBudget::kUnlimitedWork));
    });
  });
}

}  // namespace neurocut::api
