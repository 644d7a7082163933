#pragma once

// The bodies of the admin requests of signed playback. Each function throws Error.

#include <initializer_list>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "core/playback.h"

namespace vmesh::control {

inline constexpr std::size_t kMaxRequestViewerCount = 1000;

// Refuses a field that is not among `keys`.
[[nodiscard]] nlohmann::json parse_object(std::string_view body,
                                          std::initializer_list<std::string_view> keys);
// `name` is the field's, for the error.
[[nodiscard]] const std::string& get_string(const nlohmann::json& value, std::string_view name);

void check_key_id(std::string_view id);
// POST /v1/playback-keys. Sets `id` and `public_key_pem`.
[[nodiscard]] pb::PlaybackKey parse_key_request(std::string_view body);
// POST /v1/channels/NAME/revocations. The result has no duplicates.
[[nodiscard]] std::vector<ViewerDigest> parse_revocation_request(std::string_view body);

}  // namespace vmesh::control
