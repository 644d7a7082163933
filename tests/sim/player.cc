#include "sim/player.h"

#include <algorithm>
#include <sstream>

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
  if (node == node_) return;
  if (node_ != nullptr) node_->add_viewer_connections(-1);
  if (std::exchange(is_connected_, false)) node_->close_viewer_connection();
  node_ = node;
  has_started_ = false;
  if (node_ != nullptr) node_->add_viewer_connections(1);
}

void Player::join_channel() {
  connect_to(&cluster_.select_random_node());
  send_request({.kind = Kind::kJoin, .query = query_}, kMaxRedirectCount,
               std::bind_front(&Player::handle_join, this));
}

void Player::handle_join(const ViewerResponse& response) {
  rendition_ = environment_.get_random().draw_element(parse_variant_names(*response.body));
  pathways_.clear();
  std::istringstream lines(*response.body);
  for (std::string line; std::getline(lines, line);) {
    NodeHost* node = cluster_.find_node_of_url(line);
    if (node == nullptr || std::ranges::count(pathways_, node) != 0) continue;
    pathways_.push_back(node);
    query_ = line.substr(line.find('?') + 1);
  }
  reload_playlist();
}

void Player::reload_playlist() {
  reload_time_ = environment_.get_time();
  connect_to(pathways_.front());
  send_request({.kind = Kind::kPlaylist,
                .rendition = rendition_,
                .query = query_,
                .is_playing = has_started_},
               kMaxRedirectCount, [this](const ViewerResponse& response) {
                 const Sequence limit = response.next_sequence;
                 next_sequence_ = std::max<Sequence>(
                     next_sequence_, limit - std::min<std::uint64_t>(limit, kBufferedSegmentCount));
                 fetch_segment(limit);
               });
}

void Player::fetch_segment(Sequence limit) {
  if (next_sequence_ >= limit) {
    return schedule_step(reload_time_ + kSegmentDuration - environment_.get_time(),
                         [this] { reload_playlist(); });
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
  ++request_number_;
  progress_time_ = environment_.get_time();
  check_timeout(request.kind, request_number_);
  const Handler handle_response = [=, this,
                                   number = request_number_](const ViewerResponse& response) {
    if (number != request_number_) return;
    if (response.status == 200) {
      failure_count_ = 0;
      return handle_success(response);
    }
    if (response.location.empty() || redirect_count == 0)
      return handle_failure(request.kind, response);
    if (NodeHost* target = cluster_.find_node_of_url(response.location)) {
      connect_to(pathways_.front() = target);
    }
    send_request(request, redirect_count - 1, handle_success);
  };
  const Task send = [=, this, number = request_number_] {
    if (number != request_number_) return;
    is_connected_ = true;
    node_->send_viewer_request(request, handle_response, {}, [this, number] {
      if (number == request_number_) progress_time_ = environment_.get_time();
    });
  };
  is_connected_ ? send() : node_->open_viewer_connection(send);
}

void Player::check_timeout(Kind kind, std::uint64_t request_number) {
  if (request_number != request_number_) return;
  const Duration remaining = progress_time_ + kRequestTimeout - environment_.get_time();
  if (remaining > 0s) {
    return environment_.schedule(remaining, [=, this] { check_timeout(kind, request_number); });
  }
  connect_to(nullptr);
  handle_failure(kind, {});
}

void Player::handle_failure(Kind kind, const ViewerResponse& response) {
  if (kind != Kind::kJoin) {
    std::rotate(pathways_.begin(), pathways_.begin() + 1, pathways_.end());
    if (++failure_count_ == 1) return reload_playlist();
  } else if (response.status != 0 && !pathways_.empty()) {
    failure_count_ = 0;  // It keeps its variants.
    return schedule_step(kRetryDelay, [this] { reload_playlist(); });
  }
  schedule_step(std::max<Duration>(kRetryDelay, std::chrono::seconds(response.retry_after_s)),
                [this] { join_channel(); });
}

void Player::schedule_step(Duration delay, Task step) {
  environment_.schedule(delay, [this, step = std::move(step), number = ++request_number_] {
    if (number == request_number_) step();
  });
}

}  // namespace vmesh::sim
