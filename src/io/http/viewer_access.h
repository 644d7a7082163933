#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "delivery/access/access_gate.h"
#include "http/response.h"

namespace vmesh::http {

// Applies an AccessGate to the requests of one connection. It owns no memory while they have no
// token or session, and checks a session once for each policy. Performs no I/O. Not thread-safe.
class ViewerAccess {
 public:
  // `resource` is parsed from `target`. Sets its is_authorized, or returns a refusal.
  [[nodiscard]] ResponsePointer check_request(delivery::AccessGate& gate, std::string_view target,
                                              Resource& resource);
  // Returns what this viewer gets for `response`: that, a copy with its session, or a refusal.
  // Returns null if the viewer has passed a challenge, and get_target() must be requested again.
  [[nodiscard]] ResponsePointer filter_response(delivery::AccessGate& gate,
                                                ResponsePointer response);
  [[nodiscard]] std::string_view get_target() const { return state_->target; }

 private:
  struct State {
    std::string target;
    std::string channel;
    bool has_session_in_path = false;
    delivery::ViewerCredentials credentials;
  };

  void set_credentials(std::string_view target, const Resource& resource);
  [[nodiscard]] ResponsePointer add_session(const SharedResponse& response) const;

  std::unique_ptr<State> state_;  // Of the current request. Null without credentials.
};

}  // namespace vmesh::http
