#pragma once

#include <string_view>

#include "control/channel_update.h"
#include "proto/directory.pb.h"

namespace vmesh::control {

// Parses the body of POST /v1/channels into the name, the settings and the renditions: the source,
// then the ladder in descending order of bitrate. A missing or empty ladder selects the default.
// Throws Error with the code bad_request, bad_name, bad_ladder or unsupported.
[[nodiscard]] pb::ChannelConfig parse_channel_request(std::string_view body);
// Parses the body of PATCH /v1/channels/NAME for a channel with `codec`. A null selects the
// default, and is invalid for `playback` and `suspended`. Throws as above.
[[nodiscard]] ChannelUpdate parse_update_request(std::string_view body, pb::Codec codec);
// Throws Error("bad_request") unless `body` is valid for POST /v1/channels/NAME/rotate-key.
void check_rotation_request(std::string_view body);

// True if `ladder`, with its source rendition, is within the limits of a request.
[[nodiscard]] bool is_valid_ladder(const Ladder& ladder, pb::Codec codec);
// True if the settings of `config` are within the limits of a request.
[[nodiscard]] bool has_valid_settings(const pb::ChannelConfig& config);

}  // namespace vmesh::control
