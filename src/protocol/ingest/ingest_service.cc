#include "ingest/ingest_service.h"

#include <algorithm>
#include <memory>

#include "core/channel.h"
#include "ingest/authorization.h"
#include "ingest/buffered_session.h"
#include "ingest/native_session.h"

namespace vmesh::ingest {
namespace {

// Of one channel and role. Each session polls the replicas, and gets every message of its channel.
constexpr int kMaxSessionCount = 8;
constexpr Duration kSaturatedResumeInterval = 1s;

}  // namespace

void IngestService::handle_client_message(IngestMessage message) {
  const auto entry = sessions_.find(message.connection_id);
  if (entry == sessions_.end()) return open_session(message);
  entry->second->handle_client_message(std::move(message));
}

void IngestService::open_session(const IngestMessage& message) {
  ClientConnection client(context_, message.connection_id);
  Hello hello;
  try {
    if (message.type != kHello) {
      throw Error("bad_message", "message has type={} and a body of {} bytes, expected HELLO",
                  message.type, message.body.size());
    }
    hello = parse_hello(message.body);
    check_gateway_secret(hello, context_.get_settings());
    if (context_.is_draining()) throw create_draining_error();
  } catch (const Error& error) {
    return client.refuse(error, {});
  }
  if (hello.role == Role::kNone) {
    sessions_[message.connection_id] =
        std::make_unique<NativeSession>(client, context_, refusals_, hello);
  } else {
    // Such a session never resumes on another connection, even one that repeats its session_id.
    hello.session_id = derive_session_id(context_.generate_token());
    const auto has_closing_session = [this](ChannelId channel_id) {
      return std::ranges::any_of(sessions_, [&](const auto& entry) {
        return entry.second->get_channel_id() == channel_id && entry.second->is_closing();
      });
    };
    sessions_[message.connection_id] =
        std::make_unique<BufferedSession>(client, context_, refusals_, hello, has_closing_session);
  }
  watch_owner(*sessions_.at(message.connection_id));
  resolve_channel(hello, [this, connection_id = message.connection_id](Resolution resolution) {
    const auto entry = sessions_.find(connection_id);
    if (entry != sessions_.end()) start_session(*entry->second, resolution);
  });
}

void IngestService::start_session(Session& session, Resolution resolution) {
  const Hello& hello = session.get_hello();
  const pb::ChannelConfig* config = context_.get_directory().find_channel(hello.channel);
  const auto is_competitor = [&](const auto& entry) {
    const Session& other = *entry.second;
    return other.get_channel_id() == config->id() && other.get_hello().role == hello.role &&
           !other.is_finished();
  };
  if (config != nullptr && !find_refusal(hello, resolution, config) &&
      std::ranges::count_if(sessions_, is_competitor) >= kMaxSessionCount) {
    return session.refuse(
        Error("overloaded", "this node has its limit of {} publishers of channel {} with this role",
              kMaxSessionCount, hello.channel));
  }
  // Publishers that an overload has disconnected try the same nodes in the same order. Together
  // they would keep the first that accepts them saturated.
  if (config != nullptr && hello.role == Role::kNone && hello.resumable && hello.attempt > 1 &&
      context_.is_saturated() && !find_refusal(hello, resolution, config) &&
      !resume_throttle_.try_acquire(context_.get_time(), kSaturatedResumeInterval)) {
    return session.refuse(Error("overloaded",
                                "this node is saturated, and has just accepted another publisher; "
                                "resume channel {} at another node",
                                hello.channel));
  }
  session.handle_resolution(resolution);
}

void IngestService::handle_passphrase_request(const PassphraseRequest& request) {
  const auto find_channel = [this, name = request.channel] {
    return context_.get_directory().find_channel(name);
  };
  const auto is_answered = std::make_shared<bool>(false);
  Hello hello{
      .channel = request.channel, .stream_key = request.stream_key, .codec = pb::CODEC_H264};
  if (hello.stream_key.empty()) hello.srt_attestation = {{.token = request.token}};
  resolve_channel(hello, [=, this](Resolution resolution) {
    PassphraseResponse response{.request_id = request.request_id,
                                .refusal = find_refusal(hello, resolution, find_channel())};
    // The HELLO of a caller with s=KEY can wait longer for a controller than its handshake.
    if (resolution == Resolution::kUnavailable && !hello.srt_attestation) response.refusal.reset();
    if (!response.refusal && context_.is_draining()) response.refusal = create_draining_error();
    response.accepts_key = !response.refusal && !hello.srt_attestation;
    if (!response.refusal && hello.srt_attestation)
      response.passphrase = find_channel()->srt_passphrase();
    context_.emit(std::move(response));
    *is_answered = true;
  });
  if (!*is_answered) context_.emit(PassphraseResponse{.request_id = request.request_id});
}

void IngestService::resolve_channel(const Hello& hello, std::function<void(Resolution)> callback) {
  // A key that the directory's entry rejects may be newer than that entry, or a suspension over.
  const pb::ChannelConfig* config = context_.get_directory().find_channel(hello.channel);
  if (config != nullptr && (!has_credentials(hello, *config) || config->suspended())) {
    resolver_.confirm_channel(hello.channel, std::move(callback));
  } else {
    resolver_.resolve_channel(hello.channel, std::move(callback));
  }
}

void IngestService::handle_disconnect(ConnectionId connection_id) {
  const auto entry = sessions_.find(connection_id);
  if (entry != sessions_.end()) entry->second->handle_disconnect();
}

bool IngestService::may_write(ChannelId channel_id, const Hello& hello) const {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  return config != nullptr && !config->membership().replicas().empty() && !config->suspended() &&
         has_credentials(hello, *config);
}

void IngestService::resend_tail(Session& session) {
  const Hello& hello = session.get_hello();
  const ChannelId channel_id = session.get_channel_id();
  log::UncommittedTail tail = session.take_uncommitted_tail();
  if (hello.resumable || hello.role != Role::kNone || tail.records.empty() ||
      !may_write(channel_id, hello)) {
    return;
  }
  // An earlier resender has no lease, since this session had a later epoch.
  resenders_.erase(channel_id);
  watch_owner(resenders_.try_emplace(channel_id, context_, channel_id, hello, std::move(tail))
                  .first->second);
}

void IngestService::handle_channel_change(ChannelId channel_id) {
  const auto resender = resenders_.find(channel_id);
  if (resender != resenders_.end() && !may_write(channel_id, resender->second.get_hello()))
    resender->second.finish();
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config != nullptr && is_valid_name(config->name())) {
    for (auto& [connection_id, session] : sessions_) {
      if (session->get_channel_id() != channel_id) continue;
      session->check_stream_key(*config);
      session->request_update();
    }
    return;
  }
  if (config == nullptr || config->membership().replicas().empty()) finalizers_.erase(channel_id);
  for (auto& [connection_id, session] : sessions_) {
    if (session->get_channel_id() != channel_id) continue;
    session->refuse(context_.get_directory().find_channel(session->get_hello().channel) == nullptr
                        ? Error("unknown_channel", "the channel was deleted")
                        : Error("unavailable", "the channel continues in a new generation"));
    session->finish();
  }
}

void IngestService::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.log().has_cue_request()) {
    for (auto& [connection_id, session] : sessions_) {
      if (session->get_channel_id() == message.channel_id())
        session->handle_cue_request(source, message.log().cue_request());
    }
    return;
  }
  visit_owners([&](FrameLogOwner& owner) {
    if (owner.get_channel_id() == message.channel_id()) owner.handle_message(source, message);
  });
}

void IngestService::handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                                           const pb::Heartbeat::Lease& lease) {
  visit_owners([&](FrameLogOwner& owner) {
    if (owner.get_channel_id() == lease.channel_id()) {
      owner.handle_heartbeat_reply(source, send_time, lease);
    }
  });
}

void IngestService::handle_orphan(const log::OrphanedFrameLog& orphan) {
  watch_owner(finalizers_.try_emplace(orphan.channel_id, context_, orphan).first->second);
}

void IngestService::watch_owner(FrameLogOwner& owner) {
  owner.set_finish_listener([this] { removal_timer_.schedule(context_.get_time()); });
}

void IngestService::remove_finished_owners() {
  std::erase_if(resenders_, [](const auto& entry) { return entry.second.is_finished(); });
  for (auto& [connection_id, session] : sessions_) {
    if (session->is_finished()) resend_tail(*session);
  }
  std::erase_if(sessions_, [](const auto& entry) { return entry.second->is_finished(); });
  std::erase_if(finalizers_, [](const auto& entry) { return entry.second.is_finished(); });
}

}  // namespace vmesh::ingest
