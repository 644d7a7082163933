#include "ingest/refusal_reporter.h"

#include <algorithm>

#include "log/candidate.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kReportInterval = 500ms;
constexpr std::size_t kMaxTextSize = 512;

// A client can choose the text, and an operator's terminal prints it.
std::string sanitize_text(std::string_view text) {
  std::string result(text.substr(0, kMaxTextSize));
  std::ranges::replace_if(
      result, [](char c) { return c < ' ' || c > '~'; }, '?');
  return result;
}

}  // namespace

void RefusalReporter::report_refusal(const std::string& channel, const Error& error) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel);
  if (config == nullptr) return;
  pb::IngestRefusal& refusal = *channels_[config->id()].pending.mutable_ingest_refusal();
  refusal.set_code(sanitize_text(error.get_code()));
  refusal.set_message(sanitize_text(error.get_message()));
  refusal.set_node(context_.get_node_id());
  refusal.set_unix_time_ms(context_.get_unix_time_ms());
  send_reports();
}

void RefusalReporter::send_reports() {
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    auto& [channel_id, channel] = *entry;
    if (!channel.throttle.try_acquire(context_.get_time(), kReportInterval)) {
      ++entry;
    } else if (channel.pending.has_ingest_refusal()) {
      log::send_to_replicas(context_, {channel_id, kFrameLog}, std::exchange(channel.pending, {}));
      ++entry;
    } else {
      entry = channels_.erase(entry);
    }
  }
  if (!channels_.empty()) timer_.schedule_by(context_.get_time() + kReportInterval / 4);
}

}  // namespace vmesh::ingest
