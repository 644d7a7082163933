#include "net/curl_client.h"

#include <curl/curl.h>

#include <array>
#include <atomic>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <cstring>
#include <mutex>
#include <thread>
#include <utility>

#include "core/error.h"

namespace vmesh::net {
namespace {

constexpr long kMaxIdleConnectionCount = 256;
constexpr long kBufferSize = 256 << 10;
constexpr int kPollTimeoutMs = 1000;
constexpr long kMinFinalStatus = 200;

class Transfer {
 public:
  Transfer(CurlRequest request, CurlClient::Callback callback,
           const CurlClient::AddressFilter& is_address_allowed)
      : request_(std::move(request)),
        callback_(std::move(callback)),
        is_address_allowed_(is_address_allowed) {
    set_option(CURLOPT_URL, request_.url.c_str());
    set_option(CURLOPT_PROTOCOLS_STR, "http,https");
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_ERRORBUFFER, error_.data());
    set_option(CURLOPT_BUFFERSIZE, kBufferSize);
    set_option(CURLOPT_UPLOAD_BUFFERSIZE, kBufferSize);
    set_option(CURLOPT_TIMEOUT_MS, long{request_.timeout / 1ms});
    set_option(CURLOPT_CONNECTTIMEOUT_MS, long{request_.connect_timeout / 1ms});
    set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set_option(CURLOPT_LOW_SPEED_TIME, long{request_.stall_timeout.count()});
    set_option(CURLOPT_WRITEFUNCTION, &receive_body);
    set_option(CURLOPT_WRITEDATA, this);
    if (!request_.ca_file.empty()) set_option(CURLOPT_CAINFO, request_.ca_file.c_str());
    if (is_address_allowed_) {
      set_option(CURLOPT_OPENSOCKETFUNCTION, &open_socket);
      set_option(CURLOPT_OPENSOCKETDATA, this);
    }
    if (request_.body) {
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body->size()));
      set_option(CURLOPT_POSTFIELDS, request_.body->data());
    }
    set_option(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    set_option(CURLOPT_NOBODY, request_.method == "HEAD" ? 1L : 0L);
    if (const auto& signature = request_.aws_signature) {
      set_option(CURLOPT_AWS_SIGV4,
                 fmt::format("aws:amz:{}:{}", signature->region, signature->service).c_str());
      set_option(CURLOPT_USERNAME, signature->access_key_id.c_str());
      set_option(CURLOPT_PASSWORD, signature->secret_access_key.c_str());
    }
    // Saves a round trip before a large body. libcurl 7.88 would sign the header that it omits.
    if (!request_.aws_signature) request_.headers.emplace_back("Expect:");
    for (const std::string& header : request_.headers) {
      headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
    }
    set_option(CURLOPT_HTTPHEADER, headers_.get());
  }

  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }

  // Returns a task that calls the callback.
  [[nodiscard]] std::function<void()> take_completion(CURLcode result) {
    long status = 0;
    curl_easy_getinfo(get_handle(), CURLINFO_RESPONSE_CODE, &status);
    if (result == CURLE_OK || (request_.accepts_incomplete_body && status >= kMinFinalStatus)) {
      response_.error.clear();
      response_.status = static_cast<int>(status);
      for (curl_header* header = nullptr;
           (header = curl_easy_nextheader(get_handle(), CURLH_HEADER, -1, header)) != nullptr;) {
        response_.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
      }
    } else {
      response_.body = {};
      response_.is_address_refused = !refused_address_.empty() && !has_allowed_address_;
      if (response_.is_address_refused) {
        response_.error = fmt::format("address={} is not allowed", refused_address_);
      } else if (response_.error.empty()) {
        response_.error = error_.front() != '\0' ? error_.data() : curl_easy_strerror(result);
      }
    }
    return [callback = std::move(callback_), response = std::move(response_)]() mutable {
      callback(std::move(response));
    };
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    curl_easy_setopt(get_handle(), option, value);
  }

  static std::size_t receive_body(char* data, std::size_t, std::size_t size, void* pointer) {
    Transfer& transfer = *static_cast<Transfer*>(pointer);
    std::string& body = transfer.response_.body;
    const std::size_t max_size = transfer.request_.max_response_size;
    if (body.size() + size > max_size) {
      transfer.response_.error = fmt::format("the response's body exceeds {} bytes", max_size);
      return 0;
    }
    curl_off_t length = 0;
    curl_easy_getinfo(transfer.get_handle(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    if (body.empty() && length > 0) body.reserve(std::min<std::size_t>(length, max_size));
    body.append(data, size);
    return size;
  }

  static curl_socket_t open_socket(void* pointer, curlsocktype, curl_sockaddr* address) {
    Transfer& transfer = *static_cast<Transfer*>(pointer);
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), &address->addr,
                std::min<std::size_t>(address->addrlen, endpoint.capacity()));
    if (!transfer.is_address_allowed_(endpoint.address())) {
      transfer.refused_address_ = endpoint.address().to_string();
      return CURL_SOCKET_BAD;
    }
    transfer.has_allowed_address_ = true;
    return ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  }

  CurlRequest request_;
  CurlClient::Callback callback_;
  const CurlClient::AddressFilter& is_address_allowed_;
  CurlResponse response_;
  std::string refused_address_;
  bool has_allowed_address_ = false;
  std::array<char, CURL_ERROR_SIZE> error_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr,
                                                                       curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

CURLM* create_multi_handle() {
  static const CURLcode kResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* handle = kResult == CURLE_OK ? curl_multi_init() : nullptr;
  if (handle == nullptr) throw Error("internal", "libcurl failed to start");
  curl_multi_setopt(handle, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
  return handle;
}

}  // namespace

class CurlClient::Implementation {
 public:
  Implementation(boost::asio::io_context& io_context, AddressFilter is_address_allowed)
      : io_context_(io_context), is_address_allowed_(std::move(is_address_allowed)) {}

  ~Implementation() {
    *is_stopped_ = true;
    curl_multi_wakeup(multi_.get());
    thread_.join();
    for (const auto& [handle, transfer] : transfers_)
      curl_multi_remove_handle(multi_.get(), handle);
  }

  void send_request(CurlRequest request, Callback callback) {
    auto transfer =
        std::make_unique<Transfer>(std::move(request), std::move(callback), is_address_allowed_);
    {
      const std::lock_guard lock(mutex_);
      new_transfers_.push_back(std::move(transfer));
    }
    curl_multi_wakeup(multi_.get());
  }

 private:
  void run_transfers() {
    while (!*is_stopped_) {
      for (std::unique_ptr<Transfer>& transfer : take_new_transfers()) {
        CURL* handle = transfer->get_handle();
        transfers_[handle] = std::move(transfer);
        if (curl_multi_add_handle(multi_.get(), handle) != CURLM_OK) {
          finish_transfer(handle, CURLE_FAILED_INIT);
        }
      }
      int count = 0;
      curl_multi_perform(multi_.get(), &count);
      while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
        finish_transfer(message->easy_handle, message->data.result);
      }
      curl_multi_poll(multi_.get(), nullptr, 0, kPollTimeoutMs, nullptr);
    }
  }

  std::vector<std::unique_ptr<Transfer>> take_new_transfers() {
    const std::lock_guard lock(mutex_);
    return std::exchange(new_transfers_, {});
  }

  void finish_transfer(CURL* handle, CURLcode result) {
    const auto entry = transfers_.extract(handle);
    boost::asio::post(io_context_, [is_stopped = is_stopped_,
                                    complete = entry.mapped()->take_completion(result)] {
      if (!*is_stopped) complete();
    });
    curl_multi_remove_handle(multi_.get(), handle);
  }

  boost::asio::io_context& io_context_;
  const AddressFilter is_address_allowed_;
  const std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>();
  const std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{create_multi_handle(),
                                                                     curl_multi_cleanup};
  std::mutex mutex_;
  std::vector<std::unique_ptr<Transfer>> new_transfers_;  // Guarded by mutex_.
  std::map<CURL*, std::unique_ptr<Transfer>> transfers_;
  std::thread thread_{[this] { run_transfers(); }};
};

CurlClient::CurlClient(boost::asio::io_context& io_context, AddressFilter is_address_allowed)
    : implementation_(std::make_unique<Implementation>(io_context, std::move(is_address_allowed))) {
}

CurlClient::~CurlClient() = default;

void CurlClient::send_request(CurlRequest request, Callback callback) {
  implementation_->send_request(std::move(request), std::move(callback));
}

}  // namespace vmesh::net
