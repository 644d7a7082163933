#include "steering.h"

#include <fmt/core.h>

namespace vmesh::bench {
namespace {

constexpr Seconds kInitialTtl = 5;  // Until a manifest states one.
constexpr Seconds kRequestTimeout = 4;

}  // namespace

std::optional<SteeringManifest> parse_steering_manifest(std::string_view text) {
  try {
    const auto document = nlohmann::json::parse(text);
    SteeringManifest manifest{.ttl = document.at("TTL"),
                              .reload_uri = document.value("RELOAD-URI", ""),
                              .priority = document.at("PATHWAY-PRIORITY")};
    for (const auto& clone : document.value("PATHWAY-CLONES", nlohmann::json::array())) {
      manifest.clones[clone.at("ID")] = {clone.at("BASE-ID"),
                                         clone.at("URI-REPLACEMENT").at("HOST")};
    }
    if (document.at("VERSION") != 1 || manifest.ttl <= 0 || manifest.priority.empty()) {
      return std::nullopt;
    }
    return manifest;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::vector<Variant> steer_variants(const std::vector<Variant>& listed,
                                    const SteeringManifest& manifest) {
  std::vector<Variant> variants;
  for (const std::string& pathway : manifest.priority) {
    const auto clone = manifest.clones.find(pathway);
    const bool is_clone = clone != manifest.clones.end();
    for (const Variant& variant : listed) {
      if (variant.pathway != (is_clone ? clone->second.base_pathway : pathway)) continue;
      variants.push_back(variant);
      variants.back().pathway = pathway;
      if (is_clone) variants.back().url.endpoint.host = clone->second.host;
    }
  }
  return variants;
}

SteeringClient::SteeringClient(const Context& context, const ViewerGroupPlan& group,
                               Callbacks callbacks)
    : context_(context),
      group_(group),
      callbacks_(std::move(callbacks)),
      client_(context.loop, context.plan.source_address),
      timer_(context.loop, [this] { request_manifest(); }) {}

void SteeringClient::start_polling(const ChannelPlan& channel, Url url) {
  channel_ = &channel;
  url_ = std::move(url);
  ttl_ = kInitialTtl;
  timer_.cancel();
  request_manifest();
}

void SteeringClient::stop_polling() {
  client_.cancel();
  timer_.cancel();
}

void SteeringClient::request_manifest() {
  const std::string pathway = callbacks_.get_pathway();
  Url url = url_;
  url.query += fmt::format("{}_HLS_pathway={}", url.query.empty() ? "" : "&", pathway);
  client_.fetch({.url = std::move(url), .timeout = kRequestTimeout},
                [this, pathway](HttpResponse& response) { handle_response(pathway, response); });
}

// `pathway` is the one that the request named.
void SteeringClient::handle_response(const std::string& pathway, HttpResponse& response) {
  History& history = context_.history;
  history.record_response_time("steering", context_.loop.get_time() - response.start_time);
  std::optional<SteeringManifest> manifest;
  if (response.status == 200) {
    manifest = parse_steering_manifest(response.body);
    if (!manifest) response.status = kStatusMalformed;
  }
  if (!manifest) {
    history.record_failure(group_.group, "steering", history.get_stream(channel_->name, ""), -1,
                           response);
  } else {
    ttl_ = manifest->ttl;
    if (!manifest->reload_uri.empty()) url_ = url_.resolve_reference(manifest->reload_uri);
    // A player that has failed over since the request does not return to the failed pathway.
    if (pathway == callbacks_.get_pathway()) callbacks_.handle_manifest(*manifest);
  }
  timer_.schedule_after(ttl_);
}

}  // namespace vmesh::bench
