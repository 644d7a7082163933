#include "channel_driver.h"

namespace vmesh::bench {
namespace {

constexpr Seconds kJoinTimeout = 2.05;
constexpr Seconds kSampleAttemptTimeout = 1;
constexpr Seconds kSampleRetryDelay = 0.1;
constexpr Seconds kSampleDeadline = 4;

}  // namespace

ChannelDriver::ChannelDriver(const Context& context, Verifier& verifier, const ChannelPlan& channel)
    : context_(context),
      channel_(channel),
      offer_client_(context.loop, context.plan.source_address),
      offer_timer_(context.loop, [this] { request_offer(); }),
      sample_client_(context.loop, context.plan.source_address),
      sample_timer_(context.loop, [this] { start_sample(); }) {
  for (const BroadcastPlan& broadcast : channel.broadcasts) {
    broadcasters_.emplace_back(context, channel, broadcast, sessions_);
  }
  if (!channel.is_probed) return;
  for (std::size_t index = 0; index < channel.rendition_names.size(); ++index) {
    probes_.emplace_back(context, verifier, channel, index, sessions_);
    if (channel.low_latency) part_probes_.emplace_back(context, channel, probes_.back());
  }
  const Seconds first_segment_time = channel.broadcasts.front().start_s + kSegmentDuration;
  offer_timer_.schedule_at(first_segment_time +
                           context.loop.draw_uniform(0, channel.join_interval_s));
  sample_timer_.schedule_at(first_segment_time +
                            context.loop.draw_uniform(0, context.plan.sample_interval_s));
}

void ChannelDriver::apply_fault(const ClientFaultPlan& fault) {
  for (Broadcaster& broadcaster : broadcasters_) broadcaster.apply_fault(fault);
}

void ChannelDriver::finish() {
  for (Broadcaster& broadcaster : broadcasters_) broadcaster.finish_session("unfinished");
  sample_client_.cancel();
  sample_timer_.cancel();
}

void ChannelDriver::request_offer() {
  const std::string& query = probes_.back().get_query();
  offer_client_.fetch(
      {.url = create_channel_url(context_.select_any_node(), channel_, "index.m3u8", query),
       .timeout = kJoinTimeout},
      [this](HttpResponse& response) { handle_offer(response); });
}

void ChannelDriver::handle_offer(const HttpResponse& response) {
  offer_timer_.schedule_at(response.start_time + channel_.join_interval_s);
  if (response.status != 200) {
    const Stream& stream = context_.history.get_stream(channel_.name, "");
    return context_.history.record_failure("probe", "join", stream, -1, response);
  }
  std::set<std::string> names;
  for (const Variant& variant : parse_multivariant_playlist(response.body, response.url).variants) {
    const Url& url = variant.url;
    const std::string_view name = url.get_directory_name();
    if (!names.emplace(name).second) continue;
    for (std::size_t index = 0; index < probes_.size(); ++index) {
      if (channel_.rendition_names[index] != get_base_name(name)) continue;
      probes_[index].handle_offer(name, url.query);
    }
  }
  if ((names == offered_names_ && !names.empty()) || !context_.history.is_measuring()) return;
  offered_names_ = std::move(names);
  context_.history.write_record("offer", {{"channel", channel_.name},
                                          {"renditions", offered_names_},
                                          {"host", response.url.endpoint.host}});
}

void ChannelDriver::start_sample() {
  if (sample_probe_ != nullptr) return request_sample(failed_host_);
  Probe& probe = probes_[context_.loop.draw_index(probes_.size())];
  const auto& segments = probe.get_retained_segments();
  if (segments.empty()) return sample_timer_.schedule_after(context_.plan.sample_interval_s);
  // Early expiry shows first in the oldest segment, so a quarter of the samples take that one.
  const bool takes_oldest = context_.loop.draw_index(4) == 0;
  sample_ = segments[takes_oldest ? 0 : context_.loop.draw_index(segments.size())];
  sample_.time = context_.loop.get_time();
  sample_probe_ = &probe;
  request_sample({});
}

void ChannelDriver::request_sample(const std::string& avoided_host) {
  const std::string path =
      sample_.stream->rendition + "/" + std::to_string(sample_.sequence) + ".seg";
  sample_client_.fetch({.url = create_channel_url(context_.select_random_node(avoided_host),
                                                  channel_, path, sample_probe_->get_query()),
                        .timeout = kSampleAttemptTimeout},
                       [this](HttpResponse& response) { handle_sample(response); });
}

void ChannelDriver::handle_sample(HttpResponse& response) {
  Stream& stream = *sample_.stream;
  if (response.status == 200) {
    sample_probe_->verify_segment(stream, sample_.sequence, response);
  } else {
    context_.history.record_failure("probe", "segment", stream, sample_.sequence, response);
    failed_host_ = response.url.endpoint.host;
    if (context_.loop.get_time() < sample_.time + kSampleDeadline) {
      return sample_timer_.schedule_after(kSampleRetryDelay);
    }
    context_.history.write_record("unavailable", {{"time_s", sample_.time},
                                                  {"channel", stream.channel},
                                                  {"rendition", stream.rendition},
                                                  {"sequence", sample_.sequence},
                                                  {"status", response.status}});
  }
  sample_probe_ = nullptr;
  sample_timer_.schedule_after(context_.plan.sample_interval_s);
}

}  // namespace vmesh::bench
