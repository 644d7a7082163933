#pragma once

// Lets the renditions of one channel decode each packet once. See journal/ladder-placement.md.

#include <deque>
#include <future>
#include <limits>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>

#include "media/video_decoder.h"
#include "media/video_scaler.h"
#include "proto/transcode.pb.h"

namespace vmesh::media {

// By presentation time.
using SharedPictures = std::map<std::int64_t, std::shared_ptr<SharedPicture>>;

// Another rendition has advanced the decoder, and the result that this one needs is not cached.
class DecoderUnavailable : public std::runtime_error {
 public:
  DecoderUnavailable() : std::runtime_error("another rendition has advanced the decoder") {}
};

// The results of recent decoder calls. It keeps each until every rendition has passed its packet,
// within 128 MiB of decoded pictures and 1,024 calls. Thread-safe.
class DecoderCache {
 private:
  friend class SharedDecoder;

  // Identifies the state after a sequence of calls. Holds the decoder until a further call.
  struct State {
    std::unique_ptr<VideoDecoder> decoder;
  };
  struct Call {
    std::shared_ptr<State> state;  // Null for the first call after open().
    std::int64_t dts = 0;
    std::int32_t composition_offset = 0;
    bool is_keyframe = false;
    bool references_only = false;
    std::string configuration;        // Of a first call.
    std::optional<std::string> data;  // Unset for advance_output.

    bool operator==(const Call&) const = default;
  };
  struct Result {
    std::shared_ptr<State> state;
    SharedPictures pictures;
    pb::PictureFormat colors;
    std::string error;
  };
  struct Entry {
    Call call;
    std::shared_future<Result> result;
    std::size_t byte_count = 0;  // 0 until the result is ready.
  };

  struct Rendition {
    Size size;
    std::int64_t dts = std::numeric_limits<std::int64_t>::min();  // Of its last packet.
  };

  void remove_entries();  // Requires mutex_.

  std::mutex mutex_;  // Guards the members below, each State, and Entry::byte_count.
  std::deque<std::shared_ptr<Entry>> entries_;
  std::list<Rendition> renditions_;
};

// One rendition's VideoDecoder. Renditions that make the same calls from the same keyframe get the
// same results: the first one decodes, and the others wait only for that call. Not thread-safe.
class SharedDecoder {
 public:
  struct Options {
    std::string configuration;
    int thread_count = 1;
    bool is_replay = false;
    bool is_private = false;  // Shares nothing, and so never throws DecoderUnavailable.
  };

  // `size` is that of the rendition.
  SharedDecoder(DecoderCache& cache, Size size);
  ~SharedDecoder();
  SharedDecoder(const SharedDecoder&) = delete;
  SharedDecoder& operator=(const SharedDecoder&) = delete;

  // The next packet does not depend on earlier ones.
  void open(Options options);
  void close() { options_.reset(); }
  [[nodiscard]] bool is_open() const { return options_.has_value(); }

  // As in VideoDecoder. Both require is_open(), and throw DecoderUnavailable, after which the
  // object is unusable.
  void decode(const pb::VideoPacket& packet, bool references_only, SharedPictures& pictures);
  void advance_output(SharedPictures& pictures);

  void set_size(Size size);
  // Returns the size of the cache's largest rendition, unless this one is alone.
  [[nodiscard]] std::optional<Size> get_shared_size() const;
  // Has no frame_duration.
  [[nodiscard]] const pb::PictureFormat& get_colors() const { return colors_; }
  [[nodiscard]] std::string take_error() { return std::exchange(error_, {}); }

 private:
  using Call = DecoderCache::Call;
  using Result = DecoderCache::Result;

  // `packet` is null for advance_output.
  [[nodiscard]] std::shared_future<Result> fetch_result(Call call, const pb::VideoPacket* packet);
  [[nodiscard]] Result run_decoder(std::unique_ptr<VideoDecoder> decoder, const Call& call,
                                   const pb::VideoPacket* packet,
                                   std::size_t rendition_count) const;
  void apply_result(const Result& result, SharedPictures& pictures);

  DecoderCache& cache_;
  std::list<DecoderCache::Rendition>::iterator rendition_;
  std::optional<Options> options_;
  bool is_first_call_ = false;
  std::shared_ptr<DecoderCache::State> state_ = std::make_shared<DecoderCache::State>();
  pb::PictureFormat colors_;
  std::string error_;
};

}  // namespace vmesh::media
