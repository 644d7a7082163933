#include "delivery/access/token.h"

#include <cjose/base64.h>
#include <cjose/util.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "core/playback.h"
#include "delivery/access/access_error.h"

namespace vmesh::delivery {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxQuotedSize = 64;
constexpr std::size_t kEcSignatureSize = 64;

template <typename... Arguments>
AccessError create_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {kStatusUnauthorized,
          Error("invalid_token", format, std::forward<Arguments>(arguments)...)};
}

std::string decode_part(std::string_view text, std::string_view name) {
  std::uint8_t* data = nullptr;
  std::size_t size = 0;
  if (!cjose_base64url_decode(text.data(), text.size(), &data, &size, nullptr)) {
    throw create_error("the token's {} is not base64url", name);
  }
  const std::unique_ptr<std::uint8_t, cjose_dealloc_fn_t> owner(data, cjose_get_dealloc());
  return {reinterpret_cast<const char*>(data), size};
}

json decode_object(std::string_view text, std::string_view name) {
  json object = json::parse(decode_part(text, name), nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) throw create_error("the token's {} is not a JSON object", name);
  return object;
}

const json& get_field(const json& object, const char* name) {
  const auto field = object.find(name);
  if (field == object.end()) throw create_error("the token has no {}", name);
  return *field;
}

const std::string& get_string(const json& object, const char* name) {
  const json& field = get_field(object, name);
  if (field.is_string()) return field.get_ref<const std::string&>();
  throw create_error("the token's {} has type {}, expected a string", name, field.type_name());
}

double get_time_s(const json& object, const char* name) {
  const json& field = get_field(object, name);
  if (field.is_number()) return field.get<double>();
  throw create_error("the token's {} has type {}, expected a number", name, field.type_name());
}

bool is_token_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '-' || character == '_' ||
         character == '.';
}

void check_times(const json& payload, double unix_time_s) {
  if (const double expiry_s = get_time_s(payload, "exp"); expiry_s <= unix_time_s) {
    throw AccessError(
        kStatusUnauthorized,
        {"token_expired", "the token has exp={:.0f}, at time={:.0f}", expiry_s, unix_time_s});
  }
  // `unix_time_s` is rounded down, and a token may have been signed within that second.
  if (payload.contains("nbf") && get_time_s(payload, "nbf") >= unix_time_s + 1) {
    throw create_error("the token has nbf={:.0f}, at time={:.0f}", get_time_s(payload, "nbf"),
                       unix_time_s);
  }
}

}  // namespace

TokenClaims parse_token(std::string_view token, std::int64_t unix_time_s) {
  if (token.size() > kMaxTokenSize) {
    throw create_error("the token is too large: {} bytes, expected at most {}", token.size(),
                       kMaxTokenSize);
  }
  if (std::ranges::count(token, '.') != 2 || !std::ranges::all_of(token, is_token_character)) {
    throw create_error("the token is no JWT: expected three base64url parts, joined by dots");
  }
  const std::size_t payload_start = token.find('.') + 1;
  const std::size_t signature_start = token.rfind('.') + 1;
  const json header = decode_object(token.substr(0, payload_start - 1), "header");
  TokenClaims claims{.algorithm = get_string(header, "alg")};
  if (claims.algorithm != "ES256" && claims.algorithm != "RS256") {
    throw create_error("the token has the algorithm alg={:?}, expected ES256 or RS256",
                       claims.algorithm.substr(0, kMaxQuotedSize));
  }
  if (header.contains("crit")) throw create_error("the token has crit, but no extension is known");
  claims.key_id = get_string(header, "kid");
  const json payload =
      decode_object(token.substr(payload_start, signature_start - 1 - payload_start), "payload");
  claims.channel = get_string(payload, "sub");
  if (payload.contains("viewer_id")) {
    claims.viewer_id = get_string(payload, "viewer_id");
    if (claims.viewer_id.empty() || claims.viewer_id.size() > kMaxViewerIdSize) {
      throw create_error("the token's viewer_id has {} bytes, expected 1 to {}",
                         claims.viewer_id.size(), kMaxViewerIdSize);
    }
  }
  check_times(payload, static_cast<double>(unix_time_s));
  const std::size_t signature_size = decode_part(token.substr(signature_start), "signature").size();
  if (claims.algorithm == "ES256" && signature_size != kEcSignatureSize) {
    throw create_error("the token's signature has {} bytes, expected the {} of r and s, not DER",
                       signature_size, kEcSignatureSize);
  }
  return claims;
}

}  // namespace vmesh::delivery
