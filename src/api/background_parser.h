#pragma once

#include <array>
#include <boost/asio/thread_pool.hpp>
#include <cstddef>

#include "api/body_parser.h"
#include "api/http_server.h"

namespace neurocut::api {

// Parses the bodies that are too costly for a serving thread. A job that exceeds the budget of one
// thread starts again on the next, so a body waits only for work of about its own size.
class BackgroundParser {
 public:
  // `traffic` is as in RequestBuilder.
  BackgroundParser(const HttpServerOptions& options, runtime::TrafficCounters* traffic);
  // Drops the jobs that have not started.
  ~BackgroundParser();

  void SubmitJob(ParseJob job);

 private:
  struct Level {
    Level(const HttpServerOptions& options, runtime::TrafficCounters* traffic, size_t max_work)
        : max_work(max_work), parser(options.settings, options.model_name, traffic) {}

    const size_t max_work;
    BodyParser parser;
    boost::asio::thread_pool thread{1};
  };

  void PostJob(size_t level_index, ParseJob job);

  std::array<Level, 3> levels_;
};

}  // namespace neurocut::api
