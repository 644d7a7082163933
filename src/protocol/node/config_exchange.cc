#include "node/config_exchange.h"

#include "core/channel.h"

namespace vmesh::node {
namespace {

constexpr Duration kResendInterval = 40ms;

}  // namespace

bool ConfigExchange::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.has_policy_entries()) {
    context_.get_directory().update_policy(message.policy_entries());
    return false;
  }
  if (message.has_config()) {
    const pb::ChannelConfig& update = message.config();
    const pb::ChannelConfig* known = context_.get_directory().find_channel(update.id());
    if (known == nullptr || update.name() == known->name()) {
      context_.get_directory().update_channel(update);
    }
    return false;
  }
  const pb::ChannelConfig* config = context_.get_directory().find_channel(message.channel_id());
  if (config != nullptr && message.config_version() < config->version()) {
    // The sender derives an archive from its channel, whose recovery it may have missed.
    const pb::ChannelConfig* channel =
        context_.get_directory().find_channel(get_base_name(config->name()));
    send_once(source, message.channel_id(),
              channel != nullptr && channel->version() >= config->version() ? channel : config);
  } else if (!message.has_config_request() &&
             (config == nullptr || message.config_version() > config->version())) {
    send_once(source, message.channel_id(), nullptr);
  }
  return config != nullptr && !message.has_config_request() &&
         message.log_number() < get_log_count(*config);
}

// Sends `config`, or a request for the configuration if it is null.
void ConfigExchange::send_once(const NodeId& destination, ChannelId channel_id,
                               const pb::ChannelConfig* config) {
  if (clear_throttle_.try_acquire(context_.get_time(), kResendInterval)) recently_sent_.clear();
  if (!recently_sent_.emplace(destination, channel_id, config != nullptr).second) return;
  pb::Message message = context_.create_message({channel_id, kFrameLog});
  if (config != nullptr) {
    *message.mutable_config() = *config;
  } else {
    message.set_config_request(true);
  }
  context_.send(destination, std::move(message));
}

}  // namespace vmesh::node
