#include "delivery/admission/admission_token.h"

#include <fmt/core.h>

#include <charconv>

namespace vmesh::delivery {
namespace {

// A value is the low bits of the channel's id, and then any order, both in hexadecimal.
constexpr std::string_view kPrefix = "admitted=";
constexpr std::size_t kOrderOffset = kPrefix.size() + 8;

// Returns the whole parameter, or an empty text.
std::string_view find_token(std::string_view query) {
  while (!query.empty() && !query.starts_with(kPrefix)) {
    query.remove_prefix(std::min(query.find('&'), query.size() - 1) + 1);
  }
  return query.substr(0, query.find('&'));
}

}  // namespace

std::string format_admission_token(const pb::ChannelConfig& config, ViewerOrder order) {
  std::string token = fmt::format("{}{:08x}", kPrefix, static_cast<std::uint32_t>(config.id()));
  if (order != kUnorderedViewer) token += fmt::format("{:x}", order);
  return token;
}

bool has_admission_token(std::string_view query, const pb::ChannelConfig& config) {
  const ViewerOrder order = parse_viewer_order(query);
  return order <= create_viewer_order(/*priority_rank=*/0, kJoinTimeMask) &&
         find_token(query) == format_admission_token(config, order);
}

ViewerOrder parse_viewer_order(std::string_view query) {
  const std::string_view token = find_token(query);
  ViewerOrder order = kUnorderedViewer;  // An error leaves it unchanged.
  if (token.size() > kOrderOffset) {
    std::from_chars(token.begin() + kOrderOffset, token.end(), order, 16);
  }
  return order;
}

}  // namespace vmesh::delivery
