#pragma once

// The settings of a channel that an update may change. Each has its own stamp.

#include <string>
#include <string_view>
#include <vector>

#include "core/write_stamp.h"
#include "proto/directory.pb.h"

namespace vmesh::control {

using Ladder = google::protobuf::RepeatedPtrField<pb::RenditionConfig>;

struct ChannelUpdate {
  pb::ChannelConfig values;
  std::vector<Setting> settings;  // Those of `values` that apply.
};

// Each returns the value of the next broadcast. The ladder starts with the source rendition.
[[nodiscard]] const Ladder& get_requested_ladder(const pb::ChannelConfig& config);
[[nodiscard]] bool get_requested_low_latency(const pb::ChannelConfig& config);
[[nodiscard]] bool has_pending_settings(const pb::ChannelConfig& config);
// Makes the pending settings the current ones. Only a new generation may do so.
void apply_pending_settings(pb::ChannelConfig& config);

// Copies the value without its stamp. A ladder or latency mode that differs becomes pending.
void copy_setting(const pb::ChannelConfig& source, pb::ChannelConfig& destination, Setting setting);
// Copies every value with its stamp.
void copy_settings(const pb::ChannelConfig& source, pb::ChannelConfig& destination);
// The write of `config` then stamps each of update.settings, even if its value is the same.
void apply_update(const ChannelUpdate& update, pb::ChannelConfig& config);

// Returns a quoted tag, which changes with each creation and update, and with no repair.
[[nodiscard]] std::string compute_etag(const pb::ChannelConfig& config);
// True if `if_match`, the value of that header, is empty or "*", or lists the tag of `config`.
[[nodiscard]] bool matches_etag(std::string_view if_match, const pb::ChannelConfig& config);

}  // namespace vmesh::control
