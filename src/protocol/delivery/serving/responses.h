#pragma once

#include <string>
#include <string_view>

#include "proto/playback.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

inline constexpr int kStatusOk = 200;
inline constexpr int kStatusTemporaryRedirect = 307;
inline constexpr int kStatusBadRequest = 400;
inline constexpr int kStatusNotFound = 404;
inline constexpr int kStatusGone = 410;
inline constexpr int kStatusUnavailable = 503;

[[nodiscard]] ViewerResponse create_text_response(const ViewerRequest& request, std::string text);

// Raises response.required_policy to `version`.
void require_policy(ViewerResponse& response, const pb::PolicyVersion& version);

// Makes the viewer's thread apply the channel's policy, and repeat the request if the viewer
// passes.
[[nodiscard]] ViewerResponse create_challenge(const ViewerRequest& request);

// The JSON message is `reason`, then the request's channel, rendition and sequence. A 503 response
// has retry_after_s = 1.
[[nodiscard]] ViewerResponse create_error_response(const ViewerRequest& request, int status,
                                                   std::string_view code, std::string_view reason);

}  // namespace vmesh::delivery
