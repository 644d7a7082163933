#include "client/viewer.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "client/admin_client.h"
#include "client/playlist.h"
#include "core/channel.h"
#include "core/error.h"

namespace vmesh::client {
namespace {

constexpr Duration kSegmentDuration = 2s;
constexpr Duration kStallTimeout = 300ms;
constexpr Duration kOverdueReloadTimeout = 1s;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kJoinRetryDelay = 250ms;
constexpr Duration kRejoinInterval = 1s;
constexpr Duration kJoinTimeout = 10s;
constexpr std::ptrdiff_t kMaxHedgeCount = 3;

bool is_ok(const net::ClientResponse& response) { return response.status == 200; }
bool is_missing(const net::ClientResponse& response) {
  return response.status == 404 || response.status == 410;
}
bool is_refusal(const net::ClientResponse& response) {
  return response.status == 401 || response.status == 403;
}
bool is_final_answer(const net::ClientResponse& response) {
  return is_ok(response) || is_missing(response) || is_refusal(response);
}

// The nodes that a viewer may ask, with the current one first.
class NodeList {
 public:
  // `preferred_addresses` precede config.nodes.
  NodeList(const WatchConfig& config, const std::vector<net::HttpAddress>& preferred_addresses) {
    for (const auto* addresses : {&preferred_addresses, &config.nodes}) {
      for (const net::HttpAddress& address : *addresses) {
        if (std::ranges::count(addresses_, address) != 0) continue;
        addresses_.emplace_back(address).public_tls_context = config.tls_context;
      }
    }
  }

  [[nodiscard]] const net::HttpAddress& get_current() const { return addresses_.at(0); }
  void rotate() { std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end()); }

  // The node that answers becomes the current one. A redirect counts as a failure. Throws the error
  // of a refusal.
  net::ClientResponse fetch(const std::string& target, Duration timeout) {
    const auto hedge_end = addresses_.begin() + std::min(kMaxHedgeCount, std::ssize(addresses_));
    net::ClientResponse response = net::send_hedged_request({addresses_.begin(), hedge_end},
                                                            {.target = target, .timeout = timeout},
                                                            kStallTimeout, is_final_answer);
    if (is_refusal(response)) parse_response(response);
    const auto next =
        is_final_answer(response) ? std::ranges::find(addresses_, response.address) : hedge_end;
    std::rotate(addresses_.begin(), next, addresses_.end());
    return response;
  }

 private:
  std::vector<net::HttpAddress> addresses_;
};

// Rate control adds (size - budget) to the debt for each frame, so a segment implies its budget.
std::uint64_t get_frame_budget(const codec::SyntheticSegment& segment) {
  std::uint64_t total = static_cast<std::uint64_t>(segment.initial_state.rate_debt) -
                        static_cast<std::uint64_t>(segment.final_state.rate_debt);
  for (const codec::SyntheticFrame& frame : segment.frames) total += frame.data.size();
  return total / segment.frames.size();
}

std::string_view get_base_name(std::string_view name) { return name.substr(0, name.find('.')); }

// Returns null unless `variants` has a name of the rendition `name`.
const Variant* find_variant(const std::vector<Variant>& variants, std::string_view name) {
  const auto variant = std::ranges::find_if(variants, [&](const Variant& entry) {
    return get_base_name(entry.rendition) == get_base_name(name);
  });
  return variant != variants.end() ? &*variant : nullptr;
}

net::ClientResponse fetch_join(const WatchConfig& config, NodeList& nodes,
                               const std::string& session = {}) {
  const bool needs_token = session.empty() && !config.token.empty();
  return nodes.fetch(fmt::format("/live/{}/{}index.m3u8{}", config.channel, session,
                                 needs_token ? "?token=" + config.token : ""),
                     kFetchTimeout);
}

class RenditionViewer {
 public:
  RenditionViewer(const WatchConfig& config, const std::vector<Variant>& variants,
                  const Variant& variant, NodeList nodes)
      : config_(config), nodes_(std::move(nodes)) {
    select_variant(variants, variant);
  }

  void run() {
    while (!is_finished()) {
      if (!reload_playlist()) std::this_thread::sleep_for(kRetryDelay);
      while (next_sequence_ && *next_sequence_ < playlist_.get_end_sequence() && !is_finished()) {
        receive_segment(*next_sequence_);
        ++*next_sequence_;
      }
      if ((playlist_.is_ended || is_shed_) && !is_finished()) follow_next_name();
    }
  }

 private:
  [[nodiscard]] bool is_finished() const {
    return verified_count_ >= config_.segment_count || config_.should_stop();
  }

  void select_variant(const std::vector<Variant>& variants, const Variant& variant) {
    variant_ = variant;
    // The suffixes are equal until a pause or a merge.
    const Variant* source = find_variant(variants, kSourceRenditionName);
    source_name_ = source != nullptr
                       ? source->rendition
                       : std::string(kSourceRenditionName) +
                             variant.rendition.substr(get_base_name(variant.rendition).size());
    playlist_ = {};
    next_sequence_.reset();
    previous_.reset();
  }

  // Returns none if the join fails.
  std::vector<Variant> fetch_variants() {
    const net::ClientResponse response = fetch_join(config_, nodes_, variant_.session);
    return is_ok(response) ? parse_multivariant_playlist(response.body) : std::vector<Variant>();
  }

  void follow_next_name() {
    if (MonotonicClock::now() < rejoin_time_) return std::this_thread::sleep_for(kJoinRetryDelay);
    rejoin_time_ = MonotonicClock::now() + kRejoinInterval;
    const std::vector<Variant> variants = fetch_variants();
    const Variant* variant = find_variant(variants, variant_.rendition);
    if (variant != nullptr && variant->rendition != variant_.rendition) {
      select_variant(variants, *variant);
    }
  }

  // A join that omitted the source left its name uncertain.
  void update_source_name() {
    const std::vector<Variant> variants = fetch_variants();
    const Variant* source = find_variant(variants, kSourceRenditionName);
    if (source == nullptr || source->rendition == source_name_) {
      throw Error("source_unavailable",
                  "rendition={} has lacked the reference for a segment of {} for {} s",
                  source_name_, variant_.rendition, to_seconds(kJoinTimeout));
    }
    source_name_ = source->rendition;
  }

  [[nodiscard]] std::string format_target(std::string_view rendition, std::string_view name,
                                          std::string query = "") const {
    if (!variant_.query.empty()) query += (query.empty() ? "" : "&") + variant_.query;
    return fmt::format("/live/{}/{}{}/{}{}{}", config_.channel, variant_.session, rendition, name,
                       query.empty() ? "" : "?", query);
  }

  // Returns false if no node answered with a playlist.
  bool reload_playlist() {
    const std::string target =
        format_target(variant_.rendition, "playlist.m3u8",
                      next_sequence_ ? fmt::format("_HLS_msn={}", *next_sequence_) : "");
    net::ClientResponse response;
    if (const Duration timeout = overdue_time_ - MonotonicClock::now(); timeout > 0s) {
      response = net::send_request(nodes_.get_current(), {.target = target, .timeout = timeout});
      if (!is_ok(response)) nodes_.rotate();
    }
    if (!is_ok(response)) response = nodes_.fetch(target, kOverdueReloadTimeout);
    is_shed_ =
        response.status == 410 ||
        response.body.find("\"rendition_renamed\"") != std::string::npos ||
        (response.status == 503 && response.body.find("\"rendition_shed\"") != std::string::npos);
    if (response.status == 404 && previous_) parse_response(response);  // The channel is deleted.
    if (!is_ok(response)) return false;

    MediaPlaylist playlist = parse_media_playlist(response.body);
    if (playlist.first_sequence < playlist_.first_sequence ||
        playlist.get_end_sequence() < playlist_.get_end_sequence()) {
      throw Error("playlist_regressed", "{} listed [{},{}) after [{},{})",
                  net::format_http_address(response.address), playlist.first_sequence,
                  playlist.get_end_sequence(), playlist_.first_sequence,
                  playlist_.get_end_sequence());
    }
    playlist_ = std::move(playlist);
    next_sequence_ = next_sequence_.value_or(playlist_.first_sequence);
    if (playlist_.get_end_sequence() == *next_sequence_) return false;
    overdue_time_ = MonotonicClock::now() + kSegmentDuration + kStallTimeout;
    return true;
  }

  // Retries until the segment arrives. Returns nothing if the watch stops first.
  std::optional<net::ClientResponse> fetch_segment(Sequence sequence, bool is_reference) {
    MonotonicTime deadline = MonotonicClock::now() + kJoinTimeout;
    while (!config_.should_stop()) {
      const std::string target = format_target(is_reference ? source_name_ : variant_.rendition,
                                               fmt::format("{}.seg", sequence));
      net::ClientResponse response = nodes_.fetch(target, kFetchTimeout);
      if (is_ok(response)) return response;
      // The source rendition may save its segment later than this rendition.
      if (response.status == 410 || (response.status == 404 && !is_reference)) {
        throw Error("segment_lost", "{} answered status={} for the listed segment {}",
                    net::format_http_address(response.address), response.status, target);
      }
      if (response.status != 404 || MonotonicClock::now() >= deadline) {
        if (response.status == 404) update_source_name();
        deadline = MonotonicClock::now() + kJoinTimeout;
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    return std::nullopt;
  }

  void receive_segment(Sequence sequence) {
    const auto response = fetch_segment(sequence, /*is_reference=*/false);
    const MonotonicTime arrival_time = MonotonicClock::now();
    const bool is_source = get_base_name(variant_.rendition) == kSourceRenditionName;
    const auto source_response =
        is_source ? response : fetch_segment(sequence, /*is_reference=*/true);
    if (!response || !source_response) return;

    codec::SyntheticSegment segment = codec::parse_segment(response->body);
    const codec::SyntheticSegment source = codec::parse_segment(source_response->body);
    if (segment.sequence != sequence || segment.session_id != source.session_id ||
        segment.first_frame_index != source.first_frame_index ||
        segment.frames.size() != source.frames.size()) {
      throw Error("wrong_bytes", "segment {} (sequence={}) covers other frames than the source's",
                  sequence, segment.sequence);
    }
    // With fps=1, the bitrate is the budget of one frame in bits.
    const std::uint64_t bitrate_bps =
        is_source ? 0 : std::max<std::uint64_t>(1, 8 * get_frame_budget(segment));
    codec::verify_segment(segment, bitrate_bps, 1, [&](std::uint64_t frame_index) {
      return std::string(source.frames.at(frame_index - source.first_frame_index).data);
    });
    if (previous_) codec::verify_link(*previous_, segment);
    config_.on_segment(
        {variant_.rendition, segment, response->body.size(), arrival_time, response->address});
    previous_ = std::move(segment);
    ++verified_count_;
  }

  const WatchConfig& config_;
  Variant variant_;
  std::string source_name_;
  NodeList nodes_;
  bool is_shed_ = false;  // At the last reload. Also set for an expired or renamed playlist.
  MonotonicTime rejoin_time_ = kDistantPast;
  MediaPlaylist playlist_;
  std::optional<Sequence> next_sequence_;
  MonotonicTime overdue_time_ = kDistantPast;
  std::optional<codec::SyntheticSegment> previous_;  // Its frames' data is no longer valid.
  std::uint64_t verified_count_ = 0;
};

std::vector<Variant> join_channel(const WatchConfig& config) {
  NodeList nodes(config, {});
  const MonotonicTime deadline = MonotonicClock::now() + kJoinTimeout;
  while (true) {
    const auto response = fetch_join(config, nodes);
    if (is_ok(response)) return parse_multivariant_playlist(response.body);
    if (is_missing(response) || config.should_stop() || MonotonicClock::now() >= deadline) {
      parse_response(response);
    }
    std::this_thread::sleep_for(kJoinRetryDelay);
  }
}

std::vector<RenditionViewer> create_viewers(const WatchConfig& config) {
  std::map<std::string, std::vector<Variant>> offered;
  const std::vector<Variant> all_variants = join_channel(config);
  for (const Variant& variant : all_variants) offered[variant.rendition].push_back(variant);
  for (const std::string& name : config.renditions) {
    if (find_variant(all_variants, name) != nullptr) continue;
    throw Error("unknown_rendition", "channel {} does not offer rendition={}", config.channel,
                name);
  }
  const auto is_selected = [&names = config.renditions](const std::string& name) {
    return names.empty() || std::ranges::count(names, get_base_name(name), get_base_name) > 0;
  };
  std::vector<RenditionViewer> viewers;
  for (const auto& [name, variants] : offered) {
    if (!is_selected(name)) continue;
    std::vector<net::HttpAddress> addresses;
    for (const Variant& variant : variants) {
      if (variant.address) addresses.push_back(*variant.address);
    }
    viewers.emplace_back(config, all_variants, variants.front(), NodeList(config, addresses));
  }
  return viewers;
}

}  // namespace

void watch_channel(const WatchConfig& config) {
  std::atomic<bool> has_failed = false;
  std::mutex callback_mutex;
  WatchConfig shared_config = config;
  shared_config.should_stop = [&] { return has_failed || config.should_stop(); };
  shared_config.on_segment = [&](const VerifiedSegment& segment) {
    const std::lock_guard lock(callback_mutex);
    config.on_segment(segment);
  };
  std::vector<RenditionViewer> viewers = create_viewers(shared_config);
  std::vector<std::future<void>> results;
  results.reserve(viewers.size());
  for (RenditionViewer& viewer : viewers) {
    results.push_back(std::async(std::launch::async, [&] {
      try {
        viewer.run();
      } catch (...) {
        has_failed = true;
        throw;
      }
    }));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace vmesh::client
