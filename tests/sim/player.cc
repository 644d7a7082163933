#include "sim/player.h"

#include <algorithm>

#include "sim/playlist_parser.h"

namespace vmesh::sim {
namespace {

using Kind = ViewerRequest::Kind;

constexpr Duration kSegmentDuration = 2s;
constexpr int kBufferedSegmentCount = 3;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kRetryDelay = 200ms;
constexpr int kMaxRedirectCount = 5;

}  // namespace

Player::Player(Cluster& cluster, std::string channel)
    : cluster_(cluster), environment_(cluster.get_environment()), channel_(std::move(channel)) {
  join_channel();
}

bool Player::is_playing() const {
  return segment_time_ > environment_.get_time() - kBufferedSegmentCount * kSegmentDuration;
}

void Player::stop_playing() {
  ++request_number_;
  connect_to(nullptr);
}

void Player::connect_to(NodeHost* node) {
  if (node_ != nullptr) node_->add_viewer_connections(-1);
  node_ = node;
  if (node_ != nullptr) node_->add_viewer_connections(1);
}

void Player::join_channel() {
  connect_to(&cluster_.select_random_node());
  has_started_ = false;
  send_request({.kind = Kind::kJoin}, kMaxRedirectCount, [this](const ViewerResponse& response) {
    rendition_ = environment_.get_random().draw_element(parse_variant_names(*response.body));
    // The first variant names the node that admitted this viewer.
    const std::size_t offset = response.body->find("\nhttp://");
    if (offset != std::string::npos) {
      connect_to(cluster_.find_node_of_url(std::string_view(*response.body).substr(offset + 1)));
    }
    reload_playlist();
  });
}

void Player::reload_playlist() {
  reload_time_ = environment_.get_time();
  send_request({.kind = Kind::kPlaylist, .rendition = rendition_}, kMaxRedirectCount,
               [this](const ViewerResponse& response) {
                 const Sequence limit = response.next_sequence;
                 next_sequence_ = std::max<Sequence>(
                     next_sequence_, limit - std::min<std::uint64_t>(limit, kBufferedSegmentCount));
                 fetch_segment(limit);
               });
}

void Player::fetch_segment(Sequence limit) {
  if (next_sequence_ >= limit) {
    return schedule_step(reload_time_ + kSegmentDuration - environment_.get_time(),
                         &Player::reload_playlist);
  }
  if (!std::exchange(has_started_, true)) node_->add_viewer_start();
  send_request({.kind = Kind::kSegment, .rendition = rendition_, .sequence = next_sequence_},
               kMaxRedirectCount, [this, limit](const ViewerResponse& response) {
                 node_->add_viewer_bytes(response.body->size());
                 segment_time_ = environment_.get_time();
                 ++next_sequence_;
                 fetch_segment(limit);
               });
}

void Player::send_request(ViewerRequest request, int redirect_count,
                          const Handler& handle_success) {
  request.channel = channel_;
  schedule_step(kRequestTimeout + kRetryDelay, &Player::join_channel);
  const MonotonicTime deadline = environment_.get_time() + kRequestTimeout;
  node_->send_viewer_request(
      request, [=, this, number = request_number_](const ViewerResponse& response) {
        if (number != request_number_ || environment_.get_time() > deadline) return;
        if (response.status == 200) return handle_success(response);
        if (!response.location.empty() && redirect_count > 0) {
          if (NodeHost* target = cluster_.find_node_of_url(response.location)) connect_to(target);
          return send_request(request, redirect_count - 1, handle_success);
        }
        schedule_step(std::max<Duration>(kRetryDelay, std::chrono::seconds(response.retry_after_s)),
                      &Player::join_channel);
      });
}

void Player::schedule_step(Duration delay, void (Player::*step)()) {
  environment_.schedule(delay, [this, step, number = ++request_number_] {
    if (number == request_number_) (this->*step)();
  });
}

}  // namespace vmesh::sim
