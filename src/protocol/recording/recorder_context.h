#pragma once

// The inputs and effects of a recorder. The host answers each request exactly once.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <variant>
#include <vector>

#include "core/time.h"
#include "runtime/effects.h"
#include "runtime/inputs.h"

namespace vmesh::recording {

// GET /v1/recorded-channels at any controller. An AdminResponse answers it.
struct ChannelListRequest {
  RequestId request_id = 0;
};

struct NodeAddress {
  std::string host;
  std::uint16_t http_port = 0;
  std::uint16_t https_port = 0;  // 0 if the node has no public certificate.
  bool operator==(const NodeAddress&) const = default;
};

// A ViewerResponse answers it. Its status is 0 if the node did not, and its body then says why.
struct MediaRequest {
  NodeAddress node;
  ViewerRequest request;
};

struct StorageRequest {
  enum class Kind : std::uint8_t {
    kRead,
    kWrite,  // Atomic and durable, and only if the object has `version`.
    kList,   // The directories at the top of the destination.
  };

  RequestId request_id = 0;
  Kind kind = Kind::kRead;
  std::string key;  // Relative to the destination.
  std::shared_ptr<const std::string> body;
  std::string version;  // Empty for an object that does not exist.
};

struct StorageResponse {
  enum class Status : std::uint8_t {
    kOk,
    kNotFound,
    kConflict,  // The object has another version, or is about to get one.
    kFailed,    // A write may still take effect.
    kRefused,   // Likewise, but a repetition will fail too, until an operator acts.
  };

  RequestId request_id = 0;
  Status status = Status::kOk;
  std::string body;  // Of the object that was read, or the cause of a failure.
  std::string version;
  std::vector<std::string> names;  // kList.

  [[nodiscard]] bool has_failed() const { return status >= Status::kFailed; }
};

using RecorderInput = std::variant<Tick, AdminResponse, ViewerResponse, StorageResponse>;
using RecorderEffect = std::variant<ChannelListRequest, MediaRequest, StorageRequest, Event>;

struct RecorderStatistics {
  std::uint64_t segment_count = 0;  // Copied by this process.
  std::uint64_t byte_count = 0;
};

// What the parts of a recorder share. A part must outlive its requests.
class RecorderContext {
 public:
  using MediaCallback = std::function<void(const ViewerResponse&)>;
  using StorageCallback = std::function<void(const StorageResponse&)>;

  explicit RecorderContext(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  void set_time(MonotonicTime now) { now_ = now; }
  [[nodiscard]] std::uint64_t draw_bits() { return random_(); }
  // Returns the time after between half of `delay` and all of it.
  [[nodiscard]] MonotonicTime draw_retry_time(Duration delay = 1s);
  [[nodiscard]] RecorderStatistics& get_statistics() { return statistics_; }

  void request_channel_list();
  void fetch_media(MediaRequest request, MediaCallback callback);
  void read_object(std::string key, StorageCallback callback);
  void write_object(std::string key, std::shared_ptr<const std::string> body, std::string version,
                    StorageCallback callback);
  void write_object(std::string key, std::string body, std::string version,
                    StorageCallback callback);
  void list_directories(StorageCallback callback);

  void report(Event event) { effects_.emplace_back(std::move(event)); }
  // Reports at most one failure with each `name` in 10 s. `name` is a string literal.
  void report_failure(std::string_view name, std::string channel, std::string detail);

  void handle_response(const ViewerResponse& response);
  void handle_response(const StorageResponse& response);
  [[nodiscard]] std::vector<RecorderEffect> take_effects() { return std::exchange(effects_, {}); }

 private:
  void send_request(StorageRequest request, StorageCallback callback);

  std::mt19937_64 random_;
  MonotonicTime now_;
  RequestId last_request_id_ = 0;
  std::map<RequestId, MediaCallback> media_callbacks_;
  std::map<RequestId, StorageCallback> storage_callbacks_;
  std::map<std::string_view, Throttle> failure_throttles_;
  std::vector<RecorderEffect> effects_;
  RecorderStatistics statistics_;
};

}  // namespace vmesh::recording
