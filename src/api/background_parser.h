#pragma once

#include <boost/asio/thread_pool.hpp>
#include <cstddef>

#include "api/body_parser.h"
#include "api/http_server.h"

namespace neurocut::api {

// Parses the bodies that are too costly for a serving thread. A job that exceeds the budget of the
// first thread starts again on a second one, so a body waits long only if it is very costly itself.
class BackgroundParser {
 public:
  // `traffic` is as in RequestBuilder.
  BackgroundParser(const HttpServerOptions& options, runtime::TrafficCounters* traffic);
  // Drops the jobs that have not started.
  ~BackgroundParser();

  void SubmitJob(ParseJob job);

 private:
  const size_t max_bounded_work_;
  BodyParser bounded_parser_;
  BodyParser unbounded_parser_;
  boost::asio::thread_pool bounded_thread_{1};
  boost::asio::thread_pool unbounded_thread_{1};
};

}  // namespace neurocut::api
