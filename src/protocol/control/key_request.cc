#include "control/key_request.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "core/channel.h"
#include "core/digest.h"
#include "core/error.h"
#include "core/stream_key.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMinIdempotencyKeyLength = 16;
constexpr std::size_t kMaxIdempotencyKeyLength = 128;
constexpr std::size_t kKeyByteCount = 16;

}  // namespace

const std::string& get_first_key_hash(const pb::ChannelRecord& record) {
  return record.first_stream_key_hash().empty() ? record.config().stream_key_hash()
                                                : record.first_stream_key_hash();
}

KeyRequest::KeyRequest(std::string secret, const std::string& body) : key_(std::move(secret)) {
  if (body.empty()) return;
  const nlohmann::json request = nlohmann::json::parse(body);
  if (!request.contains("idempotency_key")) return;
  const auto* text = request["idempotency_key"].get_ptr<const std::string*>();
  if (text == nullptr || text->size() < kMinIdempotencyKeyLength ||
      text->size() > kMaxIdempotencyKeyLength) {
    throw Error("bad_request", "idempotency_key is not a string of {} to {} bytes",
                kMinIdempotencyKeyLength, kMaxIdempotencyKeyLength);
  }
  canonical_body_ = request.dump();
  salt_ = key_;
  key_ = derive_stream_key(salt_);
}

std::string KeyRequest::derive_stream_key(const std::string& salt) const {
  return encode_hex(derive_key(salt + canonical_body_, "vmesh stream key", kKeyByteCount));
}

bool KeyRequest::adopt_key(const pb::ChannelRecord* stored) {
  if (salt_.empty() || stored == nullptr || stored->config().stream_key_salt() == salt_)
    return false;
  std::string key = derive_stream_key(stored->config().stream_key_salt());
  if (hash_stream_key(key) != stored->config().stream_key_hash()) return false;
  salt_ = stored->config().stream_key_salt();
  key_ = std::move(key);
  return true;
}

void KeyRequest::set_key(pb::ChannelRecord& record) const {
  set_stream_key(*record.mutable_config(), key_);
  record.mutable_config()->set_stream_key_salt(salt_);
}

bool KeyRequest::is_key_of(const pb::ChannelRecord& record) const {
  return hash_stream_key(key_) == record.config().stream_key_hash();
}

}  // namespace vmesh::control
