#include "delivery/access/access_policy.h"

#include <fmt/format.h>

#include "delivery/access/access_error.h"
#include "delivery/access/token.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxQuotedSize = 64;

}  // namespace

KeyRing::KeyRing(const pb::PlaybackKeySet& key_set, const KeyRing& previous)
    : deleted_serials(key_set.deleted_serials().begin(), key_set.deleted_serials().end()) {
  for (const pb::PlaybackKey& key : key_set.keys()) {
    if (const auto parsed = previous.keys.find(key.serial()); parsed != previous.keys.end()) {
      keys.insert(*parsed);
      continue;
    }
    try {
      keys.emplace(key.serial(),
                   Key{key.id(), PublicKey(key.public_key_pem()), key.session_secret()});
    } catch (const Error&) {
      // Controllers accept no such key. Its tokens get unknown_key.
    }
  }
}

AccessPolicy::AccessPolicy(std::uint64_t number, const pb::ChannelConfig& config,
                           std::shared_ptr<const KeyRing> key_ring, RevokedViewers revoked_viewers)
    : number_(number),
      channel_(config.name()),
      creation_id_(config.creation_id()),
      policy_version_(config.policy_version()),
      is_suspended_(config.suspended()),
      key_ring_(std::move(key_ring)),
      revoked_viewers_(std::move(revoked_viewers)) {}

bool AccessPolicy::matches_config(const pb::ChannelConfig& config) const {
  return config.name() == channel_ && config.creation_id() == creation_id_ &&
         config.policy_version() == policy_version_ && config.suspended() == is_suspended_ &&
         !is_public(config);
}

void AccessPolicy::check_suspension() const {
  if (!is_suspended_) return;
  throw AccessError(kStatusForbidden, {"channel_suspended", "channel={} is suspended", channel_});
}

Session AccessPolicy::verify_token(std::string_view token, std::int64_t unix_time_s) const {
  const TokenClaims claims = parse_token(token, unix_time_s);
  if (claims.channel != channel_) {
    throw AccessError(kStatusForbidden, {"wrong_channel", "the token has sub={:?}, expected {:?}",
                                         claims.channel.substr(0, kMaxQuotedSize), channel_});
  }
  // Two keys have one id only after two histories of etcd were merged.
  const KeyRing::Key* named_key = nullptr;
  for (const auto& [serial, key] : key_ring_->keys) {
    if (key.id != claims.key_id) continue;
    named_key = &key;
    if (!key.public_key.verify_signature(token)) continue;
    const ViewerDigest digest =
        claims.viewer_id.empty() ? kAnonymousViewer : compute_viewer_digest(claims.viewer_id);
    check_revocation(digest);
    return create_session(key.session_secret, {channel_, creation_id_}, serial, digest);
  }
  if (named_key == nullptr) {
    throw AccessError(kStatusUnauthorized,
                      {"unknown_key", "the token has kid={:?}, which is no playback key",
                       claims.key_id.substr(0, kMaxQuotedSize)});
  }
  if (named_key->public_key.get_algorithm() != claims.algorithm) {
    throw AccessError(kStatusUnauthorized,
                      {"invalid_token", "the token has the algorithm alg={}, but kid={} needs {}",
                       claims.algorithm, claims.key_id, named_key->public_key.get_algorithm()});
  }
  throw AccessError(kStatusUnauthorized,
                    {"invalid_token", "the token's signature is not of kid={}", claims.key_id});
}

void AccessPolicy::check_session(const Session& session) const {
  if (key_ring_->deleted_serials.contains(session.key_serial)) {
    throw AccessError(kStatusForbidden,
                      {"key_deleted", "the playback key of this session was deleted"});
  }
  const auto key = key_ring_->keys.find(session.key_serial);
  if (key == key_ring_->keys.end() ||
      !is_authentic(session, key->second.session_secret, {channel_, creation_id_})) {
    throw AccessError(kStatusForbidden,
                      {"invalid_session", "the URL is from no join of channel={}", channel_});
  }
  check_revocation(session.viewer_digest);
}

void AccessPolicy::check_revocation(ViewerDigest digest) const {
  if (!revoked_viewers_.contains(digest)) return;
  throw AccessError(kStatusForbidden,
                    {"viewer_revoked", "this viewer's access to channel={} was revoked", channel_});
}

}  // namespace vmesh::delivery
