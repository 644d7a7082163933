#include "media/timestamp_generator.h"

extern "C" {
#include <libavutil/avstring.h>
}

#include <algorithm>
#include <iterator>
#include <utility>

#include "codec/media_config.h"

namespace vmesh::media {
namespace {

constexpr std::size_t kMaxReorderDepth = 16;
// MPEG-TS requires a timestamp every 0.7 s. A longer interval is a pause or a jump.
constexpr std::int64_t kMaxTimestampInterval = 2 * codec::kTicksPerSecond;
constexpr std::size_t kMaxUntimedCount = 256;

std::int64_t get_duration(const AVPacket& packet) {
  return packet.duration > 0 ? std::min(packet.duration, codec::kMaxCompositionOffset)
                             : codec::kTicksPerSecond / 30;
}

}  // namespace

TimestampGenerator::TimestampGenerator(const AVInputFormat& format, const AVCodecParameters& codec)
    : lacks_dts_(&format == av_find_input_format("matroska")),  // libavformat guesses one.
      is_raw_((format.flags & AVFMT_NOTIMESTAMPS) != 0),
      is_sparse_(av_match_name(format.name, "mpegts,mpeg") != 0),
      context_(take_ownership(avcodec_alloc_context3(nullptr))),
      parser_(take_ownership(av_parser_init(AV_CODEC_ID_H264))) {
  if (avcodec_parameters_to_context(context_.get(), &codec) < 0) throw std::bad_alloc();
  parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  reader_.set_configuration(to_view(codec.extradata, codec.extradata_size));
}

std::vector<Packet> TimestampGenerator::add_packet(Packet packet) {
  if (has_time_ && packet->pts == AV_NOPTS_VALUE && packet->duration <= 0 &&
      untimed_packets_.size() < kMaxUntimedCount) {
    untimed_packets_.push_back(std::move(packet));
    return {};
  }
  std::vector<Packet> packets =
      release_untimed_packets(packet->dts != AV_NOPTS_VALUE ? packet->dts : packet->pts);
  std::ranges::move(assign_times(std::move(packet)), std::back_inserter(packets));
  return packets;
}

std::vector<Packet> TimestampGenerator::flush_packets() {
  std::vector<Packet> packets = release_untimed_packets(AV_NOPTS_VALUE);
  std::ranges::move(release_packets(0), std::back_inserter(packets));
  return packets;
}

std::vector<Packet> TimestampGenerator::release_untimed_packets(std::int64_t next_dts) {
  if (untimed_packets_.empty()) return {};
  if (next_dts > last_time_ && next_dts <= last_time_ + kMaxTimestampInterval) {
    measured_duration_ = (next_dts - last_time_) / (std::ssize(untimed_packets_) + 1);
  }
  if (measured_duration_ > 0) next_time_ = last_time_ + measured_duration_;
  std::vector<Packet> packets;
  for (Packet& packet : std::exchange(untimed_packets_, {})) {
    packet->duration = measured_duration_;
    std::ranges::move(assign_times(std::move(packet)), std::back_inserter(packets));
  }
  return packets;
}

std::vector<Packet> TimestampGenerator::assign_times(Packet packet) {
  const bool is_idr = (packet->flags & AV_PKT_FLAG_KEY) != 0 && read_keyframe(*packet);
  if (!is_sparse_) {
    lacks_pts_ |= is_raw_ || packet->pts == AV_NOPTS_VALUE;
    lacks_dts_ |= lacks_pts_ || packet->dts == AV_NOPTS_VALUE;
  } else if (packet->pts == AV_NOPTS_VALUE && !has_time_) {
    std::vector<Packet> packets;
    packets.push_back(std::move(packet));
    return packets;
  } else if (packet->pts == AV_NOPTS_VALUE) {
    packet->dts = next_time_;
  } else {
    if (packet->dts == AV_NOPTS_VALUE) packet->dts = packet->pts;
    has_time_ = true;
  }
  if (!is_raw_ && packet->dts != AV_NOPTS_VALUE) next_time_ = packet->dts;
  if (lacks_dts_ || is_sparse_) parse_picture(*packet);
  if (lacks_pts_ || is_sparse_) read_picture_order(*packet, is_idr);
  last_time_ = next_time_;
  next_time_ += get_duration(*packet);
  packets_.push_back(std::move(packet));
  // Damaged order counts must not hold one picture, and all that follow it, without bound.
  return release_packets(packets_.size() > 8 * kMaxReorderDepth ? 0 : reorder_depth_);
}

bool TimestampGenerator::read_keyframe(const AVPacket& packet) {
  std::size_t size = 0;
  if (const auto* data = av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size)) {
    reader_.set_configuration(to_view(data, size));
  }
  const source::Picture picture =
      reader_.read_picture(to_view(packet.data, packet.size)).value_or(source::Picture());
  if (const auto sps = picture.config ? source::find_sps(*picture.config) : std::nullopt) {
    frame_reorder_depth_ = sps->reorder_depth;
    reorder_depth_ = std::max(reorder_depth_, frame_reorder_depth_);
  }
  return picture.is_idr;
}

void TimestampGenerator::parse_picture(const AVPacket& packet) {
  std::uint8_t* data = nullptr;
  int size = 0;
  av_parser_parse2(parser_.get(), context_.get(), &data, &size, packet.data, packet.size,
                   AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
  if (parser_->picture_structure == AV_PICTURE_STRUCTURE_TOP_FIELD ||
      parser_->picture_structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD) {
    reorder_depth_ = std::max(reorder_depth_, 2 * frame_reorder_depth_);
  }
}

void TimestampGenerator::read_picture_order(AVPacket& packet, bool is_idr) {
  const int order_count = parser_->output_picture_number;
  // A memory management operation can reset the count too.
  if (is_idr || Order{order_reset_count_, order_count} < last_order_) ++order_reset_count_;
  if (lacks_pts_) packet.pts = AV_NOPTS_VALUE;
  unordered_packets_.emplace(Order{order_reset_count_, order_count},
                             std::pair(&packet, packet.pts));
  unassigned_times_.push_back(next_time_);
}

std::vector<Packet> TimestampGenerator::release_packets(std::size_t max_unordered_count) {
  for (; unordered_packets_.size() > max_unordered_count; unassigned_times_.pop_front()) {
    const auto entry = unordered_packets_.extract(unordered_packets_.begin());
    last_order_ = entry.key();
    if (const auto [packet, pts] = entry.mapped(); pts == AV_NOPTS_VALUE) {
      packet->pts = unassigned_times_.front() + presentation_delay_;
    } else {
      presentation_delay_ = pts - unassigned_times_.front();
    }
  }
  std::vector<Packet> packets;
  for (; !packets_.empty() && packets_.front()->pts != AV_NOPTS_VALUE; packets_.pop_front()) {
    if (lacks_dts_) derive_dts(*packets_.front());
    packets.push_back(std::move(packets_.front()));
  }
  return packets;
}

void TimestampGenerator::derive_dts(AVPacket& packet) {
  if (last_dts_ && packet.pts < *last_dts_) {
    if ((packet.flags & AV_PKT_FLAG_KEY) != 0 || *last_dts_ - packet.pts > codec::kTicksPerSecond) {
      future_dts_.clear();  // A timestamp jump.
      last_dts_.reset();
    } else if (reorder_depth_ < kMaxReorderDepth) {
      ++reorder_depth_;
    }
  }
  future_dts_.insert(packet.pts);
  packet.dts = *future_dts_.begin();
  if (future_dts_.size() > reorder_depth_) {
    future_dts_.erase(future_dts_.begin());
  } else {
    // This many packets, the current one included, are decoded before that time.
    const auto count = static_cast<std::int64_t>(reorder_depth_ - future_dts_.size()) + 1;
    packet.dts -=
        count * (last_dts_ ? (packet.dts - *last_dts_) / (count + 1) : get_duration(packet));
  }
  last_dts_ = packet.dts;
}

}  // namespace vmesh::media
