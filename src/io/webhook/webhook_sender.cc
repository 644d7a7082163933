#include "webhook/webhook_sender.h"

#include <curl/curl.h>
#include <fmt/core.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "core/digest.h"
#include "core/error.h"
#include "system/system.h"
#include "webhook/address_guard.h"

namespace vmesh::webhook {
namespace {

constexpr Duration kConnectTimeout = 5s;
constexpr Duration kIdleTimeout = 60s;
constexpr std::size_t kMaxResponseSize = 1 << 20;  // The body is read only to reuse the connection.
constexpr std::size_t kMaxErrorSize = 200;

// `text` is a number of seconds, or a date.
Duration parse_retry_after(const std::string& text) {
  std::int64_t seconds = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), seconds).ec != std::errc())
    seconds = curl_getdate(text.c_str(), nullptr) - read_unix_time_ms() / 1000;
  return std::chrono::seconds(std::clamp<std::int64_t>(seconds, 0, INT32_MAX));
}

events::WebhookResult create_result(RequestId request_id, const net::CurlResponse& response) {
  events::WebhookResult result{request_id, response.status,
                               response.error.substr(0, kMaxErrorSize)};
  // The receiver can choose parts of it, such as its certificate's subject.
  std::ranges::replace_if(
      result.error, [](char character) { return character < ' ' || character > '~'; }, '?');
  if (response.is_address_refused) {
    result.error =
        "private_address: the host is a loopback or private address, which needs "
        "allow_private_webhooks=true";
  }
  if (const auto header = response.headers.find("retry-after"); header != response.headers.end())
    result.retry_after = parse_retry_after(header->second);
  return result;
}

}  // namespace

std::string compute_signature(std::string_view secret, std::string_view event_id,
                              std::int64_t unix_time_s, std::string_view body) {
  const std::string message = fmt::format("{}.{}.{}", event_id, unix_time_s, body);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr) == nullptr) {
    throw Error("internal", "HMAC of event_id={} failed", event_id);
  }
  return "v1," + encode_base64(digest);
}

void WebhookSender::send_request(events::WebhookRequest request) {
  Client& client = clients_[request.serial];
  if (!client.curl) {
    client.curl = std::make_unique<net::CurlClient>(
        io_context_, allows_private_ ? net::CurlClient::AddressFilter() : is_public_address);
  }
  const std::int64_t unix_time_s = read_unix_time_ms() / 1000;
  const std::string signature =
      compute_signature(request.secret, request.event_id, unix_time_s, request.body);
  ++client.request_count;
  client.curl->send_request(
      {.method = "POST",
       .url = std::move(request.url),
       .headers = {"content-type: application/json", "user-agent: vmesh",
                   "webhook-id: " + request.event_id,
                   fmt::format("webhook-timestamp: {}", unix_time_s),
                   "webhook-signature: " + signature},
       .body = std::make_shared<const std::string>(std::move(request.body)),
       .timeout = events::kWebhookTimeout,
       .connect_timeout = kConnectTimeout,
       .max_response_size = kMaxResponseSize,
       .accepts_incomplete_body = true},
      [this, &client, request_id = request.request_id](const net::CurlResponse& response) {
        --client.request_count;
        client.result_time = MonotonicClock::now();
        on_result_(create_result(request_id, response));
      });
}

void WebhookSender::remove_idle_clients() {
  std::erase_if(clients_, [](const auto& entry) {
    return entry.second.request_count == 0 &&
           MonotonicClock::now() - entry.second.result_time >= kIdleTimeout;
  });
}

}  // namespace vmesh::webhook
