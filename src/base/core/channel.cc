#include "core/channel.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh {
namespace {

constexpr std::size_t kMaxNameLength = 63;
constexpr std::uint64_t kNumbersPerGeneration = 1'000'000'000;  // 63 years of 2 s segments.

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && name[0] != '_' && name[0] != '-' &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") == std::string_view::npos;
}

void check_name(std::string_view parameter, std::string_view name) {
  constexpr std::size_t kMaxQuotedLength = 80;
  if (is_valid_name(name)) return;
  throw Error("bad_name", "{}={:?}, expected a name that matches {}", parameter,
              name.substr(0, kMaxQuotedLength), kNamePattern);
}

std::string_view get_codec_name(pb::Codec codec) {
  return codec == pb::CODEC_H264 ? "h264" : "synthetic";
}

std::optional<pb::Codec> parse_codec_name(std::string_view name) {
  for (const pb::Codec codec : {pb::CODEC_SYNTHETIC, pb::CODEC_H264}) {
    if (name == get_codec_name(codec)) return codec;
  }
  return std::nullopt;
}

std::string hash_stream_key(std::string_view stream_key) { return compute_sha256(stream_key); }

std::string describe_client_name(const std::string& name) {
  constexpr std::ptrdiff_t kKeyDigitCount = 32;
  const auto is_digit = [](unsigned char character) { return std::isxdigit(character) != 0; };
  if (std::ranges::count_if(name, is_digit) < kKeyDigitCount) return name;
  return "<a name that resembles a stream key>";
}

Sequence get_first_sequence(const pb::ChannelConfig& config) {
  return config.generation() * kNumbersPerGeneration;
}

Epoch get_initial_epoch(const pb::ChannelConfig& config) {
  return config.generation() * kNumbersPerGeneration;
}

std::uint64_t get_generation(Sequence sequence) { return sequence / kNumbersPerGeneration; }

std::string format_rendition_name(std::string_view name, std::uint32_t generation) {
  return generation == 0 ? std::string(name) : fmt::format("{}.{}", name, generation + 1);
}

std::vector<NodeId> list_assigned_nodes(const pb::Membership& membership) {
  std::vector<NodeId> node_ids = get_members(membership);
  for (const NodeId& node_id : membership.retiring_replicas()) {
    if (!contains_node(node_ids, node_id)) node_ids.push_back(node_id);
  }
  return node_ids;
}

std::vector<NodeId> get_members(const pb::Membership& membership) {
  std::vector<NodeId> members(membership.replicas().begin(), membership.replicas().end());
  for (const NodeId& node_id : membership.next_replicas()) {
    if (!contains_node(members, node_id)) members.push_back(node_id);
  }
  return members;
}

bool is_member(const pb::Membership& membership, const NodeId& node_id) {
  return contains_node(membership.replicas(), node_id) ||
         contains_node(membership.next_replicas(), node_id);
}

bool has_quorum(const pb::Membership& membership,
                const std::function<bool(const NodeId&)>& predicate) {
  const auto has_majority = [&](const auto& node_ids) {
    return 2 * std::count_if(node_ids.begin(), node_ids.end(), std::cref(predicate)) >
           node_ids.size();
  };
  return has_majority(membership.replicas()) &&
         (membership.next_replicas().empty() || has_majority(membership.next_replicas()));
}

}  // namespace vmesh
