#include "api/background_parser.h"

#include <boost/asio/post.hpp>

namespace neurocut::api {
namespace {

// The budgets of the first two threads, as multiples of a serving thread's. The second fits an
// ordinary body of the largest size.
constexpr size_t kFirstBudgetFactor = 32;
constexpr size_t kSecondBudgetFactor = 256;

}  // namespace

BackgroundParser::BackgroundParser(const HttpServerOptions& options,
                                   runtime::TrafficCounters* traffic)
    : levels_{{{options, traffic, kFirstBudgetFactor * options.limits.max_inline_body_bytes},
               {options, traffic, kSecondBudgetFactor * options.limits.max_inline_body_bytes},
               {options, traffic, ParseBudget::kUnlimitedWork}}} {}

BackgroundParser::~BackgroundParser() {
  for (Level& level : levels_) {
    level.thread.stop();
    level.thread.join();
  }
}

void BackgroundParser::SubmitJob(ParseJob job) { PostJob(0, std::move(job)); }

void BackgroundParser::PostJob(size_t level_index, ParseJob job) {
  NEUROCUT_CHECK(level_index < levels_.size());
  boost::asio::post(levels_[level_index].thread,
                    [this, level_index, job = std::move(job)]() mutable {
                      Level& level = levels_[level_index];
                      if (!job(level.parser, level.max_work))
                        PostJob(level_index + 1, std::move(job));
                    });
}

}  // namespace neurocut::api
