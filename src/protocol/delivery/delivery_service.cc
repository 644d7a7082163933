#include "delivery/delivery_service.h"

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/recorder_token.h"
#include "core/rendition_names.h"
#include "delivery/access/access_error.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/catalog.h"
#include "delivery/serving/clip.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/steering.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSweepInterval = 200ms;
// Of a request that the directories of two nodes disagree about, and of one to a full node.
constexpr Duration kCycleRetryDelay = 250ms;
constexpr Duration kFullRetryDelay = 2s;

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

// Returns the generation before a change of the ladder that has the name `rendition`, or null.
const pb::ChannelConfig* find_retired_generation(const Directory& directory,
                                                 const pb::ChannelConfig& config,
                                                 const std::string& rendition) {
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    const pb::ChannelConfig* retired =
        archive.end_count() != 0 ? directory.find_channel(archive.id()) : nullptr;
    if (retired != nullptr &&
        get_generation(parse_rendition_name(*retired, rendition).generation) == 0)
      return retired;
  }
  return nullptr;
}

// Returns the archive of a recovery, a change of the ladder or a merge that answers `request`, or
// null.
const pb::ChannelConfig* find_archive(const Directory& directory, const pb::ChannelConfig& config,
                                      const ViewerRequest& request) {
  std::optional<MediaId> media_id;
  const pb::ChannelConfig* recovery_archive = nullptr;
  if (request.kind == ViewerRequest::Kind::kSegment) {
    const Sequence sequence = request.sequence.value_or(0);
    recovery_archive = directory.find_archive(config, sequence);
    media_id.emplace(sequence, request.part_index.value_or(MediaId::kWholeSegment));
  } else {
    recovery_archive = find_retired_generation(directory, config, request.rendition);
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
      streams_(context, sender_, std::bind_front(&DeliveryService::handle_stream_change, this)),
      overload_(context),
      responder_(context, streams_, overload_),
      variant_reader_(context, streams_),
      admission_(context, streams_, overload_, variant_reader_,
                 std::bind_front(&DeliveryService::serve_media, this),
                 std::bind_front(&SteeringCache::remove_channel, &steering_)),
      peer_limiter_(context) {}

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
  streams_.run_updates();
}

void DeliveryService::handle_message(const NodeId& source, pb::Message message) {
  overload_.record_peer(source);
  const LogId log_id = get_log_id(message);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(log_id.channel_id);
  if (config == nullptr || log_id.number == kFrameLog) return;
  const pb::DeliveryMessage& body = message.delivery();
  if ((is_demand(body) || body.has_admit_request()) && !admit_request(source, *config, body))
    return;
  overload_.record_source_withdrawal(source, config->id(), body);
  dispatch_message(source, *config, std::move(message));
  if (overload_.take_withdrawal()) responder_.handle_channel_change(log_id.channel_id);
  streams_.run_updates();
}

void DeliveryService::handle_policy_request(const NodeId& source, const pb::Message& message) {
  access_.handle_request(source, *context_.get_directory().find_channel(message.channel_id()),
                         message.policy_request());
}

void DeliveryService::handle_channel_change(ChannelId channel_id) {
  access_.handle_channel_change(channel_id);
  streams_.update_route(channel_id);
  responder_.handle_channel_change(channel_id);
  variant_reader_.handle_change(channel_id);
  streams_.run_updates();
}

void DeliveryService::handle_resource_sample(const ResourceSample& sample) {
  overload_.handle_resource_sample(sample, streams_.count_subscribed_renditions());
  if (overload_.take_withdrawal()) responder_.review_held_requests();
  sender_.handle_resource_sample(sample);
}

void DeliveryService::handle_tick() {
  if (context_.is_stopping() && !responder_.is_stopping()) {
    for (const ViewerRequest& request : responder_.begin_stop()) handle_request(request);
  }
  if (sweep_throttle_.try_acquire(context_.get_time(), kSweepInterval)) {
    origin_.remove_expired();
    streams_.remove_expired();
    admission_.remove_expired();
    peer_limiter_.remove_expired();
    access_.remove_expired();
  }
  streams_.run_updates();
}

void DeliveryService::handle_effects(std::vector<Effect>& effects) {
  for (Effect& effect : effects) {
    if (const auto* response = std::get_if<ViewerResponse>(&effect))
      overload_.record_response(*response);
    auto* send = std::get_if<SendMessage>(&effect);
    if (send == nullptr || !send->message.has_delivery()) continue;
    const pb::ChannelConfig* config =
        context_.get_directory().find_channel(send->message.channel_id());
    if (config == nullptr) continue;
    send->message.mutable_delivery()->set_withdrawn_count(
        static_cast<std::uint32_t>(overload_.get_unrelayed_count(*config)));
  }
}

void DeliveryService::fill_report(pb::NodeReport& report) const { overload_.fill_report(report); }

void DeliveryService::dispatch_request(const ViewerRequest& request,
                                       const pb::ChannelConfig& config,
                                       MonotonicTime arrival_time) {
  if (request.kind == ViewerRequest::Kind::kCatalog || !request.recorder_token.empty()) {
    return serve_recorder(request, config, arrival_time);
  }
  if (!access_.admit_request(request, config)) return;
  if (request.kind == ViewerRequest::Kind::kThumbnail) {
    return thumbnails_.handle_request(request, config, overload_.is_refusing_rewind(config));
  }
  overload_.register_ladder(config);
  if (request.kind == ViewerRequest::Kind::kInitialization && config.codec() == pb::CODEC_H264) {
    context_.emit(create_initialization_response(request));
    return;
  }
  if (request.rewind && request.rewind->clip) {
    if (!overload_.is_refusing_rewind(config)) {
      return serve_broadcasts(request, config, create_clip_response);
    }
    return context_.emit(create_error_response(request, kStatusUnavailable, "overloaded",
                                               "the node is too busy for clips"));
  }
  if (request.kind == ViewerRequest::Kind::kSteering) {
    const SteeringPlanPointer plan = admission_.get_steering_plan(config);
    context_.emit(create_steering_response(*steering_.add_channel(request.channel, plan).nodes,
                                           *plan, request, context_.generate_token()));
    return;
  }
  if (request.kind == ViewerRequest::Kind::kJoin) {
    overload_.record_refusals(request.request_count - 1, request.secure);
    admission_.handle_join(request, config);
    return;
  }
  if (request.kind == ViewerRequest::Kind::kPlaylist && context_.is_draining() &&
      admission_.redirect_viewer(request, config)) {
    return;
  }
  serve_media(request, config, arrival_time);
}

void DeliveryService::serve_recorder(const ViewerRequest& request, const pb::ChannelConfig& config,
                                     MonotonicTime arrival_time) {
  if (!is_recorder_token(config, request.recorder_token)) {
    return context_.emit(create_error_response(
        request, kStatusForbidden, "invalid_recorder_token",
        "expected record=true, and the token that GET /v1/recorded-channels gives"));
  }
  overload_.register_ladder(config);
  if (request.kind == ViewerRequest::Kind::kInitialization) {
    return context_.emit(create_initialization_response(request));
  }
  if (request.kind != ViewerRequest::Kind::kCatalog) {
    return serve_media(request, config, arrival_time);
  }
  serve_broadcasts(request, config, create_catalog_response);
}

void DeliveryService::serve_broadcasts(const ViewerRequest& request,
                                       const pb::ChannelConfig& config,
                                       BroadcastFormatter create_response) {
  broadcast_reader_.read_broadcasts(config, [=, this](const auto* broadcasts) {
    context_.emit(broadcasts != nullptr
                      ? create_response(request, *broadcasts)
                      : create_error_response(request, kStatusUnavailable, "unavailable",
                                              "no quorum of replicas confirmed the live edge"));
  });
}

void DeliveryService::serve_media(const ViewerRequest& request, const pb::ChannelConfig& config,
                                  MonotonicTime arrival_time) {
  // The replicas of an outdated generation would confirm that the name does not exist.
  if (has_later_generation(config, request.rendition)) {
    streams_.get_stream(config, kSourceLog)
        .demand_notices();  // They answer with the configuration.
    return context_.emit(
        create_error_response(request, kStatusUnavailable, "unavailable",
                              "this node has not learned of that generation of the channel"));
  }
  const pb::ChannelConfig* archive = find_archive(context_.get_directory(), config, request);
  if (archive == nullptr && request.recorder_token.empty() && !admit_stream(request, config)) {
    context_.emit(create_error_response(
        request, kStatusUnavailable, "overloaded",
        "the node has no capacity for another stream; use a lower rendition or another node"));
    return;
  }
  responder_.handle_request(request, archive != nullptr ? *archive : config, arrival_time);
}

bool DeliveryService::admit_stream(const ViewerRequest& request, const pb::ChannelConfig& config) {
  const LogNumber number = parse_rendition_name(config, request.rendition).number;
  const Stream* stream = streams_.find_stream({config.id(), number});
  if (stream != nullptr && stream->needs_segments()) return true;
  return (streams_.is_carried(config.id()) || overload_.admit_viewer_channel(config)) &&
         (request.kind != ViewerRequest::Kind::kPlaylist ||
          is_withdrawn(config, number, overload_.get_withdrawn_count(config)) ||
          overload_.admit_rendition(config, number));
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

void DeliveryService::dispatch_message(const NodeId& source, const pb::ChannelConfig& config,
                                       pb::Message message) {
  pb::DeliveryMessage& body = *message.mutable_delivery();
  if (body.has_admit_request()) {
    admission_.handle_request(source, config, body.admit_request());
  } else if (body.has_admit_reply()) {
    admission_.handle_reply(source, std::move(*body.mutable_admit_reply()));
  } else if (body.to_origin()) {
    origin_.handle_request(source, config, message.log_number(), body);
  } else {
    streams_.handle_message(source, config, std::move(message));
  }
}

bool DeliveryService::admit_request(const NodeId& source, const pb::ChannelConfig& config,
                                    const pb::DeliveryMessage& request) {
  const LogId log_id{config.id(), kSourceLog};
  if (is_demand(request) && !request.to_origin() &&
      streams_.could_form_cycle(source, config, request.sender_tier())) {
    send_message(context_, source, log_id, create_busy_reply(request, kCycleRetryDelay));
    return false;
  }
  overload_.register_ladder(config);
  // Its own children have no other way to the channel.
  if (request.to_substitute() && is_demand(request) && !streams_.is_carried(config.id()) &&
      !overload_.admit_channel(config)) {
    send_message(context_, source, log_id, create_busy_reply(request, kFullRetryDelay));
    return false;
  }
  bool is_guest = request.to_substitute();
  if (request.has_admit_request()) {
    if (source == context_.get_node_id()) return true;
    const Directory& directory = context_.get_directory();
    // A router is a relay, and computes no route for a channel that it only routes.
    is_guest = request.admit_request().role() == pb::AdmitRequest::ROLE_ROUTER
                   ? !relays_serve_cabinet(directory, context_.get_settings().self)
                   : !is_member(config.membership(), context_.get_node_id()) ||
                         !has_root_slot(directory, config, context_.get_settings(), source);
  }
  if (is_guest ? peer_limiter_.admit_guest(config.id(), source,
                                           streams_.get_route(config).max_child_count)
               : peer_limiter_.admit_child(config.id(), source)) {
    return true;
  }
  if (request.has_admit_request()) {
    admission_.refuse_request(source, config.id(), request.admit_request());
  } else {
    send_message(context_, source, log_id, create_busy_reply(request, kFullRetryDelay));
  }
  return false;
}

void DeliveryService::handle_stream_change(Stream& stream,
                                           const std::vector<FetchResult>& results) {
  responder_.answer_held_requests(stream, results);
  variant_reader_.handle_change(stream.get_log_id().channel_id);
  broadcast_reader_.handle_change(stream.get_log_id().channel_id);
  picture_reader_.handle_change(stream.get_log_id(), results);
}

}  // namespace vmesh::delivery
