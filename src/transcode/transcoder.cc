#include "transcode/transcoder.h"

#include "core/channel.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kOfferLifetime = 3s;
constexpr Duration kConnectionInterval = 5s;
constexpr Duration kReacquireTimeout = 200ms;

}  // namespace

Transcoder::Transcoder(Context& context, LogId log_id) : context_(context), log_id_(log_id) {
  candidate_.emplace(context_, log_id_);
}

void Transcoder::handle_message(const NodeId& source, pb::Message message, double spare_cores) {
  const pb::LogMessage& body = message.log();
  if (body.has_standby_status()) {
    offers_[source] = {body.standby_status().spare_cores(), context_.get_time()};
  } else if (primary_) {
    primary_->handle_message(source, std::move(message));
  } else if (body.has_standby_checkpoint()) {
    handle_checkpoint(source, body.standby_checkpoint(), spare_cores);
  } else if (body.has_lease_reply()) {
    if (const std::optional<log::Grant> grant = candidate_->handle_reply(source, message)) {
      candidate_.reset();
      primary_ = std::make_unique<Primary>(context_, log_id_, *grant);
      acquisition_time_ = context_.get_time();
      acquisition_cause_ = grant->cause;
    }
  }
}

void Transcoder::handle_checkpoint(const NodeId& primary, const pb::Checkpoint& checkpoint,
                                   double spare_cores) {
  if (checkpoint.input_index() > checkpoint_.input_index()) {
    checkpoint_ = checkpoint;
    context_.report({.severity = Severity::kDebug,
                     .name = "checkpoint_received",
                     .log_id = log_id_,
                     .sequence = checkpoint.next_sequence()});
  }
  pb::Message reply = context_.create_message(log_id_);
  reply.mutable_log()->mutable_standby_status()->set_spare_cores(spare_cores);
  context_.send(primary, std::move(reply));
}

void Transcoder::handle_tick() {
  if (!primary_) {
    candidate_->handle_tick();
    if (connection_throttle_.try_acquire(context_.get_time(), kConnectionInterval)) {
      // Keeps the connections open that a takeover needs, and the configuration current.
      pb::LogMessage body;
      body.mutable_status_request();
      log::send_to_replicas(context_, log_id_, body);
    }
    return;
  }
  primary_->handle_tick();
  const log::Writer::Status status = primary_->get_writer().get_status();
  if (status == log::Writer::Status::kExpired) {
    become_standby();
  } else if (status == log::Writer::Status::kSuperseded) {
    // If the higher epoch belongs to a failed candidate, this node still has a quorum's lease.
    become_standby();
    candidate_->probe_until(context_.get_time() + kReacquireTimeout);
  }
}

void Transcoder::release(std::string_view cause, const NodeId& successor) {
  if (!primary_) return candidate_->withdraw();
  primary_->get_writer().release(cause, successor);
  become_standby();
}

void Transcoder::become_standby() {
  primary_->stop();
  primary_.reset();
  offers_.clear();
  candidate_.emplace(context_, log_id_);
}

std::optional<NodeId> Transcoder::find_standby_with_capacity(double cores) const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  for (const NodeId& standby : get_rendition(config, log_id_.number).candidates()) {
    const auto offer = offers_.find(standby);
    if (offer != offers_.end() && offer->second.spare_cores >= cores &&
        context_.get_time() - offer->second.time < kOfferLifetime) {
      return standby;
    }
  }
  return std::nullopt;
}

}  // namespace vmesh::transcode
