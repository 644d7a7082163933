#include "delivery/delivery_service.h"

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/rendition_names.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/steering.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSweepInterval = 200ms;

// Returns the negative reply to a Subscribe or a FetchRequest.
pb::DeliveryMessage create_refusal(const pb::DeliveryMessage& request) {
  if (request.has_fetch_request()) {
    return create_fetch_reply(request.fetch_request(), false);
  }
  pb::DeliveryMessage reply;
  reply.mutable_notice()->set_token(request.subscribe().token());
  reply.mutable_notice()->set_is_reply(true);
  return reply;
}

ViewerResponse create_initialization_response(const ViewerRequest& request) {
  const std::optional<pb::MediaConfig> media = codec::parse_initialization_name(request.query);
  if (!media) {
    return create_error_response(request, kStatusNotFound, "unknown_segment",
                                 "the channel has no such initialization segment");
  }
  ViewerResponse response =
      create_text_response(request, codec::create_initialization_segment(*media));
  response.etag = encode_hex(compute_digest(*response.body));
  return response;
}

// Returns the archive of a recovery or a merge that answers `request`, or null.
const pb::ChannelConfig* find_archive(const Directory& directory, const pb::ChannelConfig& config,
                                      const ViewerRequest& request) {
  std::optional<MediaId> media_id;
  const pb::ChannelConfig* recovery_archive = nullptr;
  if (request.kind == ViewerRequest::Kind::kSegment) {
    const Sequence sequence = request.sequence.value_or(0);
    recovery_archive = directory.find_archive(config, sequence);
    media_id.emplace(sequence, request.part_index.value_or(MediaId::kWholeSegment));
  }
  // The generation before a recovery may have had a merge.
  const pb::ChannelConfig& owner = recovery_archive != nullptr ? *recovery_archive : config;
  if (owner.merges().empty()) return recovery_archive;
  const RenditionName name = parse_rendition_name(owner, request.rendition);
  if (request.rewind &&
      is_renamed_by_merge(owner, name.number, name.generation, request.rewind->merge_number)) {
    return recovery_archive;  // That playlist has ended with the survivors' last segment.
  }
  const std::optional<ChannelId> archive_id =
      find_merge_archive_id(owner, name.number, name.generation, media_id);
  return archive_id ? directory.find_channel(*archive_id) : recovery_archive;
}

}  // namespace

DeliveryService::DeliveryService(Context& context, ChannelFinder& resolver,
                                 log::SavedSegments& saved_segments)
    : context_(context),
      resolver_(resolver),
      sender_(context),
      origin_(context, sender_, saved_segments),
      streams_(context, sender_),
      overload_(context),
      responder_(context, streams_, overload_),
      join_router_(context, streams_, overload_,
                   std::bind_front(&DeliveryService::serve_media, this)) {}

void DeliveryService::handle_request(const ViewerRequest& request) {
  const MonotonicTime now = context_.get_time();
  const pb::ChannelConfig* config = context_.get_directory().find_channel(request.channel);
  if (!is_valid_name(request.channel)) {
    context_.emit(create_error_response(request, kStatusNotFound, "unknown_channel",
                                        "the channel does not exist"));
  } else if (config != nullptr && config->initialized()) {
    dispatch_request(request, *config, now);
  } else {
    resolver_.resolve_channel(request.channel, [this, request, now](Resolution resolution) {
      handle_resolution(request, resolution, now);
    });
  }
}

void DeliveryService::handle_message(const NodeId& source, pb::Message message) {
  overload_.record_peer(source);
  const LogId log_id = get_log_id(message);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(log_id.channel_id);
  if (config == nullptr || log_id.number == kFrameLog) return;
  const pb::DeliveryMessage& body = message.delivery();
  if (body.has_admit_request()) {
    overload_.register_ladder(*config);
    pb::DeliveryMessage reply;
    *reply.mutable_admit_reply() = overload_.admit_viewer(body.admit_request());
    send_message(context_, source, log_id, std::move(reply));
  } else if (body.has_admit_reply()) {
    join_router_.handle_reply(source, body.admit_reply());
  } else if (body.to_origin()) {
    origin_.handle_request(source, log_id, body);
  } else {
    handle_stream_message(source, *config, std::move(message));
  }
}

void DeliveryService::handle_channel_change(ChannelId channel_id) {
  responder_.abort_obsolete_requests();
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config == nullptr) return;
  for (LogNumber number = kSourceLog; number < get_log_count(*config); ++number) {
    update_stream({channel_id, number});
  }
}

void DeliveryService::handle_resource_sample(const ResourceSample& sample) {
  overload_.handle_resource_sample(sample);
  sender_.handle_resource_sample(sample);
}

void DeliveryService::handle_tick() {
  if (context_.is_stopping() && !responder_.is_stopping()) {
    for (const ViewerRequest& request : responder_.begin_stop()) handle_request(request);
  }
  const bool sweep = sweep_throttle_.try_acquire(context_.get_time(), kSweepInterval);
  const std::set<LogId> busy_streams = std::exchange(busy_streams_, {});
  if (sweep) {
    for (const LogId log_id : streams_.get_log_ids()) update_stream(log_id);
    origin_.remove_expired();
    streams_.remove_expired();
    responder_.abort_obsolete_requests();
    join_router_.remove_expired();
  } else {
    for (const LogId log_id : busy_streams) update_stream(log_id);
  }
  join_router_.handle_tick();
  sender_.handle_tick();
}

bool DeliveryService::is_busy() const { return !busy_streams_.empty() || join_router_.is_busy(); }

void DeliveryService::fill_report(pb::NodeReport& report) const { overload_.fill_report(report); }

void DeliveryService::dispatch_request(const ViewerRequest& request,
                                       const pb::ChannelConfig& config,
                                       MonotonicTime arrival_time) {
  overload_.register_ladder(config);
  if (request.kind == ViewerRequest::Kind::kInitialization && config.codec() == pb::CODEC_H264) {
    context_.emit(create_initialization_response(request));
    return;
  }
  if (request.kind == ViewerRequest::Kind::kSteering) {
    context_.emit(create_steering_response(*steering_.add_channel(request.channel).nodes, request,
                                           context_.generate_token()));
    return;
  }
  if (request.kind == ViewerRequest::Kind::kJoin) {
    join_router_.handle_join(request, config);
    return;
  }
  if (request.kind == ViewerRequest::Kind::kPlaylist && context_.is_draining() &&
      join_router_.redirect_viewer(request, config)) {
    return;
  }
  serve_media(request, config, arrival_time);
}

void DeliveryService::serve_media(const ViewerRequest& request, const pb::ChannelConfig& config,
                                  MonotonicTime arrival_time) {
  const pb::ChannelConfig* archive = find_archive(context_.get_directory(), config, request);
  const Stream& stream =
      responder_.handle_request(request, archive != nullptr ? *archive : config, arrival_time);
  if (stream.is_busy()) busy_streams_.insert(stream.get_log_id());
}

void DeliveryService::handle_resolution(const ViewerRequest& request, Resolution resolution,
                                        MonotonicTime arrival_time) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(request.channel);
  if (config != nullptr && config->initialized()) {
    dispatch_request(request, *config, arrival_time);
  } else if (resolution == Resolution::kUnknown) {
    context_.emit(create_error_response(request, kStatusNotFound, "unknown_channel",
                                        "the channel does not exist"));
  } else {
    context_.emit(create_error_response(request, kStatusUnavailable, "unavailable",
                                        "no controller confirmed whether the channel exists"));
  }
}

void DeliveryService::handle_stream_message(const NodeId& source, const pb::ChannelConfig& config,
                                            pb::Message message) {
  const LogId log_id = get_log_id(message);
  const pb::DeliveryMessage& body = message.delivery();
  const bool is_demand = (body.has_subscribe() && !body.subscribe().cancel()) ||
                         body.has_barrier_request() || body.has_fetch_request();
  if (is_demand && could_form_cycle(config, log_id, body.sender_tier())) {
    if (!body.has_barrier_request()) send_message(context_, source, log_id, create_refusal(body));
    return;
  }
  // A sender that has not learned of a merge may offer output that the merge has replaced.
  if (!is_demand && message.membership_number() < get_last_merge(config).membership_number())
    return;
  Stream* stream =
      is_demand ? &streams_.get_stream(config, log_id.number) : streams_.find_stream(log_id);
  if (stream == nullptr) return;
  if (body.has_chunk_push()) {
    return stream->handle_chunk_push(source,
                                     std::move(*message.mutable_delivery()->mutable_chunk_push()));
  }
  stream->handle_message(source, std::move(message));
  update_stream(log_id);
  join_router_.handle_live_edge(log_id.channel_id);
}

// The sender's directory or feeder assignment may differ from this node's. Even creating a stream
// could then form a cycle: a new stream subscribes to the sender.
bool DeliveryService::could_form_cycle(const pb::ChannelConfig& config, LogId log_id,
                                       Tier sender_tier) {
  if (sender_tier == pb::DeliveryMessage::TIER_LEAF) {
    const Stream* stream = streams_.find_stream(log_id);
    return stream == nullptr || stream->has_feeder();
  }
  return sender_tier != pb::DeliveryMessage::TIER_OTHER_CABINET &&
         sender_tier <= streams_.get_route(config).tier;
}

void DeliveryService::update_stream(LogId log_id) {
  Stream* stream = streams_.find_stream(log_id);
  if (stream == nullptr) return;
  responder_.answer_held_requests(*stream, stream->run_timers());
  if (stream->is_busy()) busy_streams_.insert(log_id);
}

}  // namespace vmesh::delivery
