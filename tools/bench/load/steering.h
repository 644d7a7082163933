#pragma once

#include <functional>
#include <map>
#include <optional>

#include "context.h"

namespace vmesh::bench {

// The parts of an HLS content steering manifest that a player acts on.
struct SteeringManifest {
  struct Clone {
    std::string base_pathway;
    std::string host;
  };
  Seconds ttl = 0;
  std::string reload_uri;               // Empty if the URL stays the same.
  std::vector<std::string> priority;    // Pathway ids, best first.
  std::map<std::string, Clone> clones;  // By pathway id.
};

// Returns nothing if `text` is not a valid manifest.
[[nodiscard]] std::optional<SteeringManifest> parse_steering_manifest(std::string_view text);

// Returns the variants of the manifest's pathways, clones included, in the order of its priority.
[[nodiscard]] std::vector<Variant> steer_variants(const std::vector<Variant>& listed,
                                                  const SteeringManifest& manifest);

// Polls the steering server of one viewer, on a connection of its own.
class SteeringClient {
 public:
  struct Callbacks {
    std::function<std::string()> get_pathway;  // The pathway that the viewer plays.
    std::function<void(const SteeringManifest&)> handle_manifest;
  };

  SteeringClient(const Context& context, const ViewerGroupPlan& group, Callbacks callbacks);

  // Replaces any earlier server. Like a player, sends the first request at once.
  void start_polling(const ChannelPlan& channel, Url url);
  void stop_polling();

 private:
  void request_manifest();
  void handle_response(const std::string& pathway, HttpResponse& response);

  const Context& context_;
  const ViewerGroupPlan& group_;
  Callbacks callbacks_;
  HttpClient client_;
  Timer timer_;
  const ChannelPlan* channel_ = nullptr;
  Url url_;
  Seconds ttl_ = 0;
};

}  // namespace vmesh::bench
