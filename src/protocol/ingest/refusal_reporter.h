#pragma once

#include <map>
#include <string>

#include "core/error.h"
#include "runtime/context.h"

namespace vmesh::ingest {

// Tells a channel's replicas why a broadcaster was refused, for `channel show`. Any client can
// cause a refusal, so each channel's are sent at a limited rate, and only the latest one waits.
class RefusalReporter {
 public:
  explicit RefusalReporter(Context& context) : context_(context) {}

  // Ignores a channel that the directory lacks.
  void report_refusal(const std::string& channel, const Error& error);

 private:
  void send_reports();

  struct Channel {
    pb::LogMessage pending;
    Throttle throttle;
  };

  Context& context_;
  std::map<ChannelId, Channel> channels_;  // Those with a recent report.
  Timer timer_{context_.get_timers(), [this] { send_reports(); }};
};

}  // namespace vmesh::ingest
