#include "delivery/serving/responses.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "delivery/access/access_error.h"

namespace vmesh::delivery {

ViewerResponse create_text_response(const ViewerRequest& request, std::string text) {
  return {.request_id = request.request_id,
          .status = kStatusOk,
          .body = std::make_shared<const std::string>(std::move(text))};
}

void require_policy(ViewerResponse& response, const pb::PolicyVersion& version) {
  PolicyVersion& required = response.required_policy;
  required = {std::max(required.channel, version.channel()),
              std::max(required.keys, version.keys())};
}

ViewerResponse create_challenge(const ViewerRequest& request) {
  return create_error_response(request, kStatusUnauthorized, "token_required",
                               "the channel is restricted");
}

ViewerResponse create_error_response(const ViewerRequest& request, int status,
                                     std::string_view code, std::string_view reason) {
  std::string message = fmt::format("{} (channel={}", reason, request.channel);
  if (!request.rendition.empty()) message += ", rendition=" + request.rendition;
  if (request.sequence) message += fmt::format(", sequence={}", *request.sequence);
  if (request.part_index) message += fmt::format(", part_index={}", *request.part_index);
  const nlohmann::json body = {{"code", code}, {"message", message + ")"}};
  ViewerResponse response = create_text_response(
      request, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  response.status = status;
  if (status == kStatusUnavailable) response.retry_after_s = 1;
  return response;
}

}  // namespace vmesh::delivery
