#include "source/publish_address.h"

#include <algorithm>
#include <charconv>

#include "core/channel.h"
#include "core/error.h"

namespace vmesh::source {
namespace {

constexpr std::size_t kMaxKeySize = 256;

std::string decode_percent(std::string_view text) {
  std::string result;
  for (; !text.empty(); text.remove_prefix(1)) {
    unsigned value = 0;
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' &&
        std::from_chars(text.data() + 1, text.data() + 3, value, 16).ptr == text.data() + 3;
    result.push_back(is_escape ? static_cast<char>(value) : text[0]);
    if (is_escape) text.remove_prefix(2);
  }
  return result;
}

// Returns the rest of the first field that starts with `prefix`, or an empty string.
std::string find_field(std::string_view fields, char separator, std::string_view prefix) {
  while (!fields.empty()) {
    const std::string_view field = fields.substr(0, fields.find(separator));
    if (field.starts_with(prefix)) return std::string(field.substr(prefix.size()));
    fields.remove_prefix(std::min(fields.size(), field.size() + 1));
  }
  return {};
}

std::string find_role(std::string_view fields, char separator) {
  std::string role = find_field(fields, separator, "role=");
  if (role.empty()) return "main";
  if (role == "main" || role == "backup") return role;
  throw Error("bad_url", "the URL has an unknown role, expected role=backup or none");
}

bool is_valid(const PublishAddress& address) {
  const std::string& key = address.stream_key.empty() ? address.srt_token : address.stream_key;
  return is_valid_name(address.channel) && !key.empty() && key.size() <= kMaxKeySize &&
         std::ranges::all_of(key, [](char c) { return c > ' ' && c <= '~'; });
}

}  // namespace

PublishAddress parse_rtmp_path(std::string_view path) {
  const std::size_t query_start = path.find('?');
  if (path.starts_with("live/") && query_start != std::string_view::npos) {
    const std::size_t channel_start = path.rfind('/', query_start) + 1;
    PublishAddress address{std::string(path.substr(channel_start, query_start - channel_start)),
                           decode_percent(find_field(path.substr(query_start + 1), '&', "key="))};
    address.role = find_role(path.substr(query_start + 1), '&');
    if (is_valid(address)) return address;
  }
  throw Error("bad_url", "the URL does not match rtmp://HOST:PORT/live/CHANNEL?key=KEY");
}

PublishAddress parse_srt_stream_id(std::string_view stream_id) {
  if (stream_id.empty()) {
    throw Error("bad_url", "the stream id is empty; if the URL has one, write its # as %23");
  }
  constexpr std::string_view kPrefix = "#!::";
  if (const std::string text = decode_percent(stream_id); text.starts_with(kPrefix)) {
    const std::string fields = text.substr(kPrefix.size());
    PublishAddress address{find_field(fields, ',', "r="), find_field(fields, ',', "s=")};
    if (address.stream_key.empty()) address.srt_token = find_field(fields, ',', "u=");
    address.role = find_role(fields, ',');
    if (is_valid(address) && find_field(fields, ',', "m=") == "publish") return address;
  }
  throw Error("bad_url",
              "the stream id does not match #!::r=CHANNEL,m=publish, followed by u=TOKEN or s=KEY");
}

std::string format_srt_stream_id(std::string_view channel, std::string_view token) {
  return fmt::format("#!::r={},m=publish,u={}", channel, token);
}

}  // namespace vmesh::source
