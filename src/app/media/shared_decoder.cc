#include "media/shared_decoder.h"

#include <algorithm>
#include <utility>

namespace vmesh::media {
namespace {

// 41 pictures of 1080p, which is twice the lag that moves a lease at 30 frames/s.
constexpr std::size_t kMaxCachedBytes = 128 << 20;
constexpr std::size_t kMaxCachedCallCount = 1024;

std::size_t count_bytes(const SharedPictures& pictures) {
  std::size_t byte_count = 0;
  for (const auto& [time, picture] : pictures) {
    for (const AVBufferRef* buffer : picture->get_frame().buf) {
      if (buffer != nullptr) byte_count += buffer->size;
    }
  }
  return byte_count;
}

pb::PictureFormat create_colors(AVColorPrimaries primaries, AVColorTransferCharacteristic transfer,
                                AVColorSpace matrix) {
  pb::PictureFormat colors;
  colors.set_color_primaries(primaries);
  colors.set_transfer_characteristics(transfer);
  colors.set_matrix_coefficients(matrix);
  return colors;
}

}  // namespace

void DecoderCache::remove_entries() {
  std::erase_if(entries_, [&](const std::shared_ptr<Entry>& entry) {
    return std::ranges::all_of(
        renditions_, [&](const Rendition& rendition) { return rendition.dts > entry->call.dts; });
  });
  std::size_t byte_count = 0;
  for (const std::shared_ptr<Entry>& entry : entries_) byte_count += entry->byte_count;
  while (byte_count > kMaxCachedBytes || entries_.size() > kMaxCachedCallCount) {
    byte_count -= entries_.front()->byte_count;
    entries_.pop_front();
  }
}

SharedDecoder::SharedDecoder(DecoderCache& cache, Size size)
    : cache_(cache),
      colors_(create_colors(AVCOL_PRI_UNSPECIFIED, AVCOL_TRC_UNSPECIFIED, AVCOL_SPC_UNSPECIFIED)) {
  const std::lock_guard lock(cache_.mutex_);
  rendition_ = cache_.renditions_.insert(cache_.renditions_.end(), {size});
}

SharedDecoder::~SharedDecoder() {
  const std::lock_guard lock(cache_.mutex_);
  cache_.renditions_.erase(rendition_);
  cache_.remove_entries();
}

void SharedDecoder::open(Options options) {
  options_ = std::move(options);
  is_first_call_ = true;
}

void SharedDecoder::set_size(Size size) {
  const std::lock_guard lock(cache_.mutex_);
  rendition_->size = size;
}

std::optional<Size> SharedDecoder::get_shared_size() const {
  const std::lock_guard lock(cache_.mutex_);
  if (cache_.renditions_.size() == 1) return std::nullopt;
  return std::ranges::max(cache_.renditions_, {},
                          [](const DecoderCache::Rendition& rendition) {
                            return rendition.size.width * rendition.size.height;
                          })
      .size;
}

void SharedDecoder::decode(const pb::VideoPacket& packet, bool references_only,
                           SharedPictures& pictures) {
  Call call{.composition_offset = packet.composition_offset(),
            .is_keyframe = packet.keyframe(),
            .references_only = references_only,
            .data = packet.data()};
  apply_result(fetch_result(std::move(call), &packet).get(), pictures);
}

void SharedDecoder::advance_output(SharedPictures& pictures) {
  apply_result(fetch_result({}, nullptr).get(), pictures);
}

std::shared_future<SharedDecoder::Result> SharedDecoder::fetch_result(
    Call call, const pb::VideoPacket* packet) {
  if (std::exchange(is_first_call_, false)) {
    call.configuration = options_->configuration;
  } else {
    call.state = state_;
  }
  std::unique_lock lock(cache_.mutex_);
  if (packet != nullptr) rendition_->dts = packet->dts();
  call.dts = rendition_->dts;
  const auto cached = std::ranges::find(cache_.entries_, call, &DecoderCache::Entry::call);
  if (!options_->is_private && cached != cache_.entries_.end()) return (*cached)->result;
  if (call.state && !state_->decoder) throw DecoderUnavailable();

  std::promise<Result> promise;
  const auto entry = std::make_shared<DecoderCache::Entry>(
      DecoderCache::Entry{std::move(call), promise.get_future()});
  if (!options_->is_private) cache_.entries_.push_back(entry);
  std::unique_ptr<VideoDecoder> decoder = std::move(state_->decoder);
  const std::size_t rendition_count = cache_.renditions_.size();
  lock.unlock();
  Result result = run_decoder(std::move(decoder), entry->call, packet, rendition_count);
  lock.lock();
  entry->byte_count =
      count_bytes(result.pictures) + (packet == nullptr ? 0 : packet->data().size());
  promise.set_value(std::move(result));
  cache_.remove_entries();
  return entry->result;
}

SharedDecoder::Result SharedDecoder::run_decoder(std::unique_ptr<VideoDecoder> decoder,
                                                 const Call& call, const pb::VideoPacket* packet,
                                                 std::size_t rendition_count) const {
  // Only an IDR picture resets all of a decoder's state.
  const bool is_recovery_point = packet != nullptr && packet->recovery_point();
  if (!call.state &&
      (!decoder || is_recovery_point || decoder->get_thread_count() != options_->thread_count ||
       decoder->get_configuration() != options_->configuration)) {
    decoder = std::make_unique<VideoDecoder>(options_->configuration, options_->thread_count,
                                             options_->is_replay);
  }
  decoder->set_rendition_count(rendition_count);
  Result result{.state = std::make_shared<DecoderCache::State>()};
  Pictures pictures;
  if (packet != nullptr) {
    decoder->decode(*packet, call.references_only, pictures);
  } else {
    decoder->advance_output(pictures);
  }
  for (auto& [time, picture] : pictures) {
    result.pictures[time] = std::make_shared<SharedPicture>(std::move(picture));
  }
  const AVCodecContext& context = decoder->get_context();
  result.colors = create_colors(context.color_primaries, context.color_trc, context.colorspace);
  result.error = decoder->take_error();
  result.state->decoder = std::move(decoder);
  return result;
}

void SharedDecoder::apply_result(const Result& result, SharedPictures& pictures) {
  state_ = result.state;
  for (const auto& [time, picture] : result.pictures) pictures[time] = picture;
  colors_ = result.colors;
  if (!result.error.empty()) error_ = result.error;
}

}  // namespace vmesh::media
