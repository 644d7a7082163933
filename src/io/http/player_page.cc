#include "http/player_page.h"

#include <fmt/core.h>

#include <map>
#include <string>

#include "web/assets.h"

namespace vmesh::http {
namespace {

constexpr std::string_view kPagePrefix = "/play/";
constexpr std::string_view kAssetPrefix = "/assets/";
// Playlists lead to other nodes, whose addresses the page cannot list in advance.
constexpr std::string_view kSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; "
    "connect-src http: https:; media-src blob: http: https:; base-uri 'none'; form-action 'none'";

ResponsePointer render_asset(const web::Asset& asset) {
  const std::string etag = fmt::format("\"{}\"", asset.digest);
  return std::make_shared<const SharedResponse>(SharedResponse{
      .status = 200,
      .status_line = "HTTP/1.1 200 OK\r\n",
      .fields =
          fmt::format("Content-Type: {}\r\nX-Content-Type-Options: nosniff\r\n"
                      "Referrer-Policy: no-referrer\r\n"  // The page's URL may have a token.
                      "Content-Security-Policy: {}\r\nCache-Control: no-cache\r\nETag: {}\r\n",
                      asset.content_type, kSecurityPolicy, etag),
      .body = std::make_shared<const std::string>(asset.body),
      .etag = etag});
}

ResponsePointer find_asset_response(std::string_view name) {
  static const auto kResponses = [] {
    std::map<std::string_view, ResponsePointer> responses;
    for (const web::Asset& asset : web::get_assets()) {
      if (!asset.name.starts_with("dashboard")) responses[asset.name] = render_asset(asset);
    }
    return responses;
  }();
  const auto entry = kResponses.find(name);
  return entry != kResponses.end() ? entry->second : nullptr;
}

}  // namespace

ResponsePointer find_player_response(std::string_view target) {
  if (!target.starts_with(kPagePrefix) && !target.starts_with(kAssetPrefix)) return nullptr;
  std::string_view path = target.substr(0, target.find('?'));
  // The page's relative URLs lead here from /play/CHANNEL/.
  if (path.starts_with("/play/assets/") && !path.ends_with('/'))
    path.remove_prefix(kPagePrefix.size() - 1);
  if (path.starts_with(kAssetPrefix)) return find_asset_response(path.substr(kAssetPrefix.size()));
  return find_asset_response("player.html");  // The page explains an invalid channel name.
}

}  // namespace vmesh::http
