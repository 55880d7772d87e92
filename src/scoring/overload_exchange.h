#pragma once

#include <map>

#include "runtime/environment.h"
#include "scoring/admission_controller.h"

namespace neurocut::scoring {

// Tells the other gateways at which rate this one serves while it refuses scores, and derives a
// fair rate from theirs (journal/bug-gateways-refuse-unequally.md). Their refusals stop the growth
// of the servers' queue, so a gateway cannot always detect the overload by itself.
class OverloadExchange {
 public:
  // The arguments must outlive this object.
  OverloadExchange(runtime::Environment& environment, AdmissionController& admission)
      : environment_(environment), admission_(admission) {}

  void HandleReport(NodeId peer, float rate);
  // It needs no timer, because its results matter only while requests cause calls.
  void Advance();

 private:
  struct Report {
    double rate = 0;
    TimePoint time;
  };

  runtime::Environment& environment_;
  AdmissionController& admission_;
  std::map<NodeId, Report> reports_;
  TimePoint next_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
