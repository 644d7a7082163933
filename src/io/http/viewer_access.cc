#include "http/viewer_access.h"

#include <ctime>

namespace vmesh::http {
namespace {

// A refused token also ends its connection. A flood therefore costs one verification for each
// connection, and waits with the other joins for their share of the thread.
ResponsePointer render_refusal(const delivery::AccessError& error,
                               const delivery::ViewerCredentials& credentials) {
  auto response = std::make_shared<SharedResponse>(*render_error(error.get_status(), error));
  response->ends_connection = credentials.token.has_value();
  return response;
}

}  // namespace

void ViewerAccess::set_credentials(std::string_view target, const Resource& resource) {
  if (resource.session.empty() && !resource.token) return state_.reset();
  if (!state_) state_ = std::make_unique<State>();
  state_->target = target;
  state_->has_session_in_path = !resource.session.empty();
  if (!state_->has_session_in_path) {
    state_->credentials = {.token = std::string(resource.token.value_or(""))};
  } else {
    // No policy accepts the default.
    const auto session = delivery::parse_session(resource.session).value_or(delivery::Session());
    if (state_->credentials.session != session || state_->channel != resource.channel) {
      state_->credentials = {.session = session};
    }
  }
  state_->channel = resource.channel;
}

ResponsePointer ViewerAccess::check_request(delivery::AccessGate& gate, std::string_view target,
                                            Resource& resource) {
  set_credentials(target, resource);
  if (!resource.recorder_token.empty()) return nullptr;  // The core checks it.
  delivery::ViewerCredentials no_credentials;
  delivery::ViewerCredentials& credentials = state_ ? state_->credentials : no_credentials;
  try {
    resource.is_authorized = gate.check_request(resource.channel, credentials, std::time(nullptr));
  } catch (const delivery::AccessError& error) {
    return render_refusal(error, credentials);
  }
  return nullptr;
}

ResponsePointer ViewerAccess::filter_response(delivery::AccessGate& gate,
                                              ResponsePointer response) {
  if (response->policy) {
    delivery::ViewerCredentials no_credentials;
    delivery::ViewerCredentials& credentials = state_ ? state_->credentials : no_credentials;
    try {
      gate.check_response(response->policy, credentials, std::time(nullptr));
    } catch (const delivery::AccessError& error) {
      return render_refusal(error, credentials);
    }
    if (response->status == delivery::kStatusUnauthorized) return nullptr;
  }
  const bool needs_session = response->has_channel_urls && state_ && state_->credentials.session;
  if (needs_session) response = add_session(*response);
  return response;
}

ResponsePointer ViewerAccess::add_session(const SharedResponse& response) const {
  const delivery::Session session = state_->credentials.session.value_or(delivery::Session());
  auto copy = std::make_shared<SharedResponse>(response);
  if (response.status != 200) {
    copy->fields = add_session_to_absolute_urls(response.fields, state_->channel, session);
    return copy;
  }
  std::string body = add_session_to_absolute_urls(*response.body, state_->channel, session);
  if (!state_->has_session_in_path) body = add_session_to_relative_uris(body, session);
  copy->body = std::make_shared<const std::string>(std::move(body));
  copy->gzip_body = nullptr;
  return copy;
}

}  // namespace vmesh::http
