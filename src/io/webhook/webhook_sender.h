#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "events/webhook_messages.h"
#include "net/curl_client.h"

namespace vmesh::webhook {

// Returns the value of the header webhook-signature, as the Standard Webhooks specification has it.
[[nodiscard]] std::string compute_signature(std::string_view secret, std::string_view event_id,
                                            std::int64_t unix_time_s, std::string_view body);

// Signs and posts events. Each webhook has a CurlClient of its own, whose thread blocks when
// libcurl abandons a name lookup. Not thread-safe.
class WebhookSender {
 public:
  using ResultHandler = std::function<void(events::WebhookResult)>;

  // `on_result` runs on the io_context's thread, and never after destruction.
  WebhookSender(boost::asio::io_context& io_context, bool allows_private, ResultHandler on_result)
      : io_context_(io_context),
        allows_private_(allows_private),
        on_result_(std::move(on_result)) {}

  void send_request(events::WebhookRequest request);
  // Ends the threads, and closes the connections, that have had no request for a minute.
  void remove_idle_clients();

 private:
  struct Client {
    std::unique_ptr<net::CurlClient> curl;
    int request_count = 0;  // Without a result.
    MonotonicTime result_time;
  };

  boost::asio::io_context& io_context_;
  const bool allows_private_;
  const ResultHandler on_result_;
  std::map<std::uint64_t, Client> clients_;  // By WebhookRequest.serial.
};

}  // namespace vmesh::webhook
