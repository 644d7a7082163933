#include "control/cue_service.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "control/channel_request.h"
#include "control/playback_request.h"
#include "core/channel.h"
#include "core/cue_limits.h"
#include "core/protocol_level.h"
#include "log/record_log.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxSubmissionCount = 2048;
constexpr Duration kRoundInterval = 400ms;
// Exceeds the timeout of a session whose publisher is lost.
constexpr Duration kSubmissionTimeout = 15s;

// NUL would end a string of an ID3 frame.
std::string get_text(const Json& value, std::string_view name, std::size_t max_size) {
  const std::string& text = get_string(value, name);
  if (text.empty() || text.size() > max_size) {
    throw Error("bad_request", "{} has {} bytes, expected 1 to {}", name, text.size(), max_size);
  }
  if (text.find('\0') != std::string::npos) throw Error("bad_request", "{} contains NUL", name);
  return text;
}

AdminReply format_result(const std::string& channel, const pb::CueRequest& request,
                         pb::CueReply::Result result) {
  if (result == pb::CueReply::RESULT_COMMITTED)
    return {200, Json{{"channel", channel}, {"id", request.id()}}.dump()};
  if (result == pb::CueReply::RESULT_UNKNOWN_ID) {
    return create_error_reply(404, Error("unknown_cue", "the broadcast of channel={} has no cue {}",
                                         channel, Json(request.id()).dump()));
  }
  if (request.has_text()) {
    return create_error_reply(
        429,
        Error("rate_limited", "channel={} has its limit of {} tags or {} bytes of metadata in {} s",
              channel, kMaxPeriodTagCount, kMaxPeriodTagByteCount, kMetadataPeriod.count()));
  }
  return create_error_reply(
      429, Error("rate_limited", "channel={} has its limit of {} pending and open breaks", channel,
                 kMaxCueCount));
}

}  // namespace

pb::CueRequest parse_cue_request(std::string_view body) {
  Json object = parse_object(body, {"id", "duration_s", "end"});
  pb::CueRequest request;
  request.set_id(get_text(object["id"], "id", kMaxCueIdSize));
  if (object.contains("end")) {
    if (object["end"] != true || object.contains("duration_s"))
      throw Error("bad_request", "end must be true, and excludes duration_s");
    request.set_ends_break(true);
    return request;
  }
  const Json& duration = object["duration_s"];
  if (!duration.is_number() || duration < 0.001 || duration > kMaxBreakDuration.count()) {
    throw Error("bad_request", "duration_s is {}, expected a number from 0.001 to {}",
                duration.is_number() ? duration.dump() : duration.type_name(),
                kMaxBreakDuration.count());
  }
  request.set_duration_ms(std::lround(1000 * duration.get<double>()));
  return request;
}

pb::CueRequest parse_metadata_request(std::string_view body) {
  Json object = parse_object(body, {"id", "text"});
  pb::CueRequest request;
  request.set_id(get_text(object["id"], "id", kMaxCueIdSize));
  request.set_text(get_text(object["text"], "text", kMaxMetadataTextSize));
  return request;
}

void CueService::handle_request(ControlRequest request) {
  Submission submission{{.request = std::move(request), .start_time = context_.get_time()}};
  ControlRequest& stored = submission.operation.request;
  try {
    check_name("channel", stored.channel);
    submission.request = (stored.kind == ControlRequest::Kind::kAddCue
                              ? parse_cue_request
                              : parse_metadata_request)(std::exchange(stored.body, {}));
  } catch (const Error& error) {
    try_respond(submission, create_error_reply(400, error));
    return;
  }
  submission.request.set_token(context_.generate_token());
  const std::optional<AdminReply> reply =
      submissions_.size() < kMaxSubmissionCount
          ? advance_submission(submission)
          : create_error_reply(503,
                               Error("overloaded", "{} cue and metadata requests are in progress",
                                     submissions_.size()));
  if (!try_respond(submission, reply)) submissions_.push_back(std::move(submission));
}

void CueService::handle_message(const NodeId& source, const pb::LogMessage& message) {
  if (!message.has_cue_reply() && message.status_reply().request_token() == 0) return;
  const auto submission = std::ranges::find_if(submissions_, [&](const Submission& entry) {
    return message.has_cue_reply()
               ? entry.request.token() == message.cue_reply().token()
               : entry.operation.status_token == message.status_reply().request_token();
  });
  if (submission == submissions_.end()) return;
  if (message.has_status_reply()) submission->operation.replies[source] = message.status_reply();
  if (try_respond(*submission,
                  message.has_cue_reply()
                      ? format_result(submission->operation.request.channel, submission->request,
                                      message.cue_reply().result())
                      : advance_submission(*submission))) {
    submissions_.erase(submission);
  }
}

void CueService::handle_tick() {
  for (auto entry = submissions_.begin(); entry != submissions_.end();)
    entry = try_respond(*entry, advance_submission(*entry)) ? submissions_.erase(entry) : ++entry;
}

void CueService::transfer_requests(CueService& successor) {
  for (Submission& submission : submissions_) submission.operation.barrier = 0;
  successor.submissions_ = std::move(submissions_);
}

bool CueService::try_respond(const Submission& submission, std::optional<AdminReply> reply) {
  if (!reply) return false;
  context_.emit(AdminResponse{submission.operation.request.request_id, reply->status,
                              std::move(reply->json)});
  return true;
}

std::optional<AdminReply> CueService::find_refusal(const Submission& submission) const {
  const StoreMirror& mirror = state_.get_mirror();
  const std::string& name = submission.operation.request.channel;
  const pb::ChannelRecord* stored = mirror.find_channel(name);
  if (!is_established(stored)) return create_unknown_channel_reply(name);
  if (mirror.get_protocol_level() < kCueProtocolLevel) {
    return create_error_reply(
        409,
        Error("upgrade_incomplete",
              "cues and metadata need protocol_level={}, but the cluster has {}; upgrade every "
              "process, and run `vmesh cluster finalize-upgrade`",
              kCueProtocolLevel, mirror.get_protocol_level()));
  }
  if (submission.request.has_text() && stored->config().codec() != pb::CODEC_H264) {
    return create_error_reply(
        400, Error("unsupported", "channel={} is synthetic, but metadata needs codec=h264", name));
  }
  return std::nullopt;
}

std::optional<AdminReply> CueService::advance_submission(Submission& submission) {
  StoreMirror& mirror = state_.get_mirror();
  AdminOperation& operation = submission.operation;
  if (context_.get_time() - operation.start_time >= kSubmissionTimeout) {
    return create_error_reply(
        503, Error("unavailable",
                   "no frame of channel={} committed the request within {} s, or etcd did not "
                   "answer; it may still take effect, so repeat it with the same id",
                   operation.request.channel, to_seconds(kSubmissionTimeout)));
  }
  std::optional<AdminReply> refusal = find_refusal(submission);
  if (!refusal)
    return send_to_writer(submission, mirror.find_channel(operation.request.channel)->config());
  if (operation.barrier == 0) operation.barrier = mirror.request_barrier();
  const bool is_current =
      mirror.has_passed(operation.barrier) && mirror.is_verified() && !mirror.is_fenced();
  if (!is_current) return std::nullopt;
  if (refusal->status == 404 && !verifier_.is_store_complete())
    return create_incomplete_store_reply();
  return refusal;
}

std::optional<AdminReply> CueService::send_to_writer(Submission& submission,
                                                     const pb::ChannelConfig& config) {
  AdminOperation& operation = submission.operation;
  // A round without a quorum keeps its replies, so that a slow replica's can complete it.
  if (submission.is_round_sent && context_.get_time() - submission.round_time >= kRoundInterval) {
    submission.is_round_sent = false;
    operation.inspected_id = 0;
  }
  if (submission.is_round_sent) return std::nullopt;
  operation.query_statuses(context_, config.id(), config.version(), config.membership());
  std::erase_if(operation.replies, [](const auto& reply) {
    return !reply.second.active() || reply.second.logs().empty();
  });
  if (!has_quorum(config.membership(),
                  [&](const NodeId& replica) { return operation.replies.contains(replica); })) {
    return std::nullopt;
  }
  const auto get_tail = [](const auto& reply) {
    return log::get_position(reply.second.logs(kFrameLog).tail());
  };
  const pb::LogSummary& tail =
      std::ranges::max_element(operation.replies, {}, get_tail)->second.logs(kFrameLog).tail();
  const pb::FrameState& input = tail.state().frames();
  if (!input.open() && submission.was_sent) {
    return create_error_reply(
        503, Error("unavailable",
                   "channel={} went off air during the request, which may have taken effect",
                   config.name()));
  }
  if (!input.open()) {
    return create_error_reply(
        409, Error("off_air", "channel={} has no publisher, so nothing was added", config.name()));
  }
  submission.is_round_sent = true;
  submission.round_time = context_.get_time();
  if (input.has_disconnect_cause()) return std::nullopt;  // The publisher may still resume.
  submission.was_sent = true;
  pb::Message message;
  message.set_channel_id(config.id());
  message.set_config_version(config.version());
  *message.mutable_log()->mutable_cue_request() = submission.request;
  context_.emit(SendMessage{tail.epoch_start().holder(), Lane::kStream, std::move(message)});
  return std::nullopt;
}

}  // namespace vmesh::control
