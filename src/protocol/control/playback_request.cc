#include "control/playback_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <set>

#include "core/error.h"
#include "delivery/access/public_key.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxKeyIdSize = 64;
constexpr std::size_t kMaxQuotedSize = 80;

ViewerDigest parse_viewer_id(const Json& value) {
  const std::string& id = get_string(value, "viewer_id");
  if (!id.empty() && id.size() <= kMaxViewerIdSize) return compute_viewer_digest(id);
  throw Error("bad_request", "viewer_id has {} bytes, expected 1 to {}", id.size(),
              kMaxViewerIdSize);
}

}  // namespace

Json parse_object(std::string_view body, std::initializer_list<std::string_view> keys) {
  Json object = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) throw Error("bad_request", "the body is not a JSON object");
  for (const auto& item : object.items()) {
    if (std::ranges::find(keys, item.key()) != keys.end()) continue;
    throw Error("bad_request", "the body has the unknown field {:?}, expected {}",
                item.key().substr(0, kMaxQuotedSize), fmt::join(keys, " or "));
  }
  return object;
}

const std::string& get_string(const Json& value, std::string_view name) {
  if (value.is_string()) return value.get_ref<const std::string&>();
  throw Error("bad_request", "{} is {}, expected a string", name,
              value.is_null() ? "missing" : fmt::format("of type {}", value.type_name()));
}

void check_key_id(std::string_view id) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (id.empty() || id.size() > kMaxKeyIdSize || id.front() == '.' ||
      !std::ranges::all_of(id, is_allowed)) {
    throw Error("bad_name", "id={:?}, expected 1 to {} letters, digits, '-', '_' or inner '.'",
                id.substr(0, kMaxQuotedSize), kMaxKeyIdSize);
  }
}

pb::PlaybackKey parse_key_request(std::string_view body) {
  Json object = parse_object(body, {"id", "public_key_pem"});
  pb::PlaybackKey key;
  key.set_id(get_string(object["id"], "id"));
  check_key_id(key.id());
  key.set_public_key_pem(
      delivery::PublicKey(get_string(object["public_key_pem"], "public_key_pem")).get_pem());
  return key;
}

std::vector<ViewerDigest> parse_revocation_request(std::string_view body) {
  Json object = parse_object(body, {"viewer_id", "viewer_ids"});
  if (!object.contains("viewer_ids")) return {parse_viewer_id(object["viewer_id"])};
  const Json& ids = object["viewer_ids"];
  if (object.size() > 1) throw Error("bad_request", "the body has both viewer_id and viewer_ids");
  if (!ids.is_array() || ids.empty() || ids.size() > kMaxRequestViewerCount) {
    throw Error("bad_request", "viewer_ids is not an array of 1 to {} strings",
                kMaxRequestViewerCount);
  }
  std::set<ViewerDigest> digests;
  for (const Json& id : ids) digests.insert(parse_viewer_id(id));
  return {digests.begin(), digests.end()};
}

}  // namespace vmesh::control
