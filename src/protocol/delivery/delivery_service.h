#pragma once

#include "delivery/access/access_controller.h"
#include "delivery/admission/admission_service.h"
#include "delivery/overload/overload_manager.h"
#include "delivery/relay/origin.h"
#include "delivery/relay/peer_limiter.h"
#include "delivery/relay/stream_table.h"
#include "delivery/serving/broadcast_reader.h"
#include "delivery/serving/media_responder.h"
#include "delivery/serving/steering_snapshot.h"
#include "delivery/thumbnail/picture_reader.h"
#include "log/saved_segments.h"
#include "runtime/channel_resolver.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// A node's part of the relay tree, and its answers to viewers. Performs no I/O. `resolver` and
// `saved_segments` must run no callback after this object is destroyed.
class DeliveryService {
 public:
  DeliveryService(Context& context, ChannelFinder& resolver, log::SavedSegments& saved_segments);

  void handle_request(const ViewerRequest& request);
  // If message.channel_id is set, the directory has that channel and message.log_number is valid.
  void handle_message(const NodeId& source, pb::Message message);
  void handle_policy_request(const NodeId& source, const pb::Message& message);
  // Call with the effects of each input, before any of them is executed.
  void filter_responses(std::vector<Effect>& effects) { access_.filter_responses(effects); }
  // At `time`, the log core got a heartbeat of a lease from `source`, or a reply to one.
  void handle_heartbeat(const NodeId& source, MonotonicTime time, bool has_release) {
    admission_.handle_heartbeat(source, time, has_release);
  }
  // Also called after the channel was deleted.
  void handle_channel_change(ChannelId channel_id);
  // Call after each batch of changes of `saved_segments`.
  void finish_batch() { origin_.finish_batch(); }
  void handle_resource_sample(const ResourceSample& sample);
  void set_log_delay(Duration delay) { overload_.set_log_delay(delay); }
  // Call after the due timers, and about every second. Streams and subscriptions expire only then.
  void handle_tick();

  // Times the responses, and sets DeliveryMessage.withdrawn_count in each message to a peer.
  void handle_effects(std::vector<Effect>& effects);
  // Call before handle_request, if handle_effects gets the response.
  void record_request(const ViewerRequest& request) { overload_.record_request(request); }
  // Sets egress_bps and viewer_connection_count.
  void fill_report(pb::NodeReport& report) const;
  // Returns the estimated viewers that this node's replica of `log_id` supplies.
  [[nodiscard]] std::uint32_t get_audience(LogId log_id) const {
    return origin_.get_audience(log_id);
  }
  [[nodiscard]] std::size_t count_subscribed_renditions() const {
    return streams_.count_subscribed_renditions();
  }
  [[nodiscard]] SteeringSnapshotPointer find_steering_snapshot() const {
    return steering_.find_snapshot();
  }
  // The host runs its jobs.
  [[nodiscard]] ThumbnailScheduler& get_thumbnails() { return thumbnails_; }
  [[nodiscard]] const OverloadManager& get_overload_manager() const { return overload_; }
  [[nodiscard]] std::uint64_t get_cache_size_bytes() const {
    return streams_.get_cache_size_bytes();
  }

 private:
  void dispatch_request(const ViewerRequest& request, const pb::ChannelConfig& config,
                        MonotonicTime arrival_time);
  // A recorder's token replaces the channel's policy, and exempts it from shedding.
  void serve_recorder(const ViewerRequest& request, const pb::ChannelConfig& config,
                      MonotonicTime arrival_time);
  using BroadcastFormatter = ViewerResponse (*)(const ViewerRequest&,
                                                const std::vector<RetainedBroadcast>&);
  void serve_broadcasts(const ViewerRequest& request, const pb::ChannelConfig& config,
                        BroadcastFormatter create_response);
  void serve_media(const ViewerRequest& request, const pb::ChannelConfig& config,
                   MonotonicTime arrival_time);
  // Returns false if `request` would open a stream that the node has no capacity for.
  [[nodiscard]] bool admit_stream(const ViewerRequest& request, const pb::ChannelConfig& config);
  void handle_resolution(const ViewerRequest& request, Resolution resolution,
                         MonotonicTime arrival_time);
  void dispatch_message(const NodeId& source, const pb::ChannelConfig& config, pb::Message message);
  // Returns false, and tells `source`, if this node must not serve `request`.
  [[nodiscard]] bool admit_request(const NodeId& source, const pb::ChannelConfig& config,
                                   const pb::DeliveryMessage& request);
  void handle_stream_change(Stream& stream, const std::vector<FetchResult>& results);

  Context& context_;
  ChannelFinder& resolver_;
  SteeringCache steering_{context_};
  SegmentSender sender_;
  Origin origin_;
  StreamTable streams_;
  OverloadManager overload_;
  AccessController access_{context_, streams_};
  MediaResponder responder_;
  VariantReader variant_reader_;
  BroadcastReader broadcast_reader_{context_, streams_};
  PictureReader picture_reader_{context_, streams_, thumbnails_};
  ThumbnailScheduler thumbnails_{context_, picture_reader_};
  AdmissionService admission_;
  PeerLimiter peer_limiter_;
  Throttle sweep_throttle_;
};

}  // namespace vmesh::delivery
