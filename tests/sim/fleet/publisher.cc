#include "sim/fleet/publisher.h"

#include "core/ingest_protocol.h"
#include "sim/broadcaster.h"

namespace vmesh::sim::fleet {
namespace {

constexpr Duration kRetryDelay = 40ms;

}  // namespace

std::string format_channel_name(std::size_t channel_index) {
  return fmt::format("channel{}", channel_index + 1);
}

std::size_t parse_channel_index(const std::string& name) {
  return std::stoul(name.substr(name.find_first_of("123456789"))) - 1;
}

std::string format_stream_key(std::size_t channel_index) {
  return "key-of-" + format_channel_name(channel_index);
}

Publisher::Publisher(Shard& shard, Session session)
    : shard_(shard),
      node_(*shard.get_environment().get_random().draw_element(shard.get_nodes())),
      session_(session) {
  Environment& environment = shard.get_environment();
  environment.schedule(session.start_time - environment.get_time(), [this] { connect(); });
}

void Publisher::connect() {
  const std::uint64_t attempt = ++session_.attempt;
  connection_ = node_.open_ingest();
  connection_->handle_close = [this] {
    shard_.get_environment().schedule(kRetryDelay, [this] { connect(); });
  };
  connection_->handle_message = [this, attempt](std::uint8_t type, const std::string& body) {
    if (type == ingest::kReady) send_frames(attempt, ingest::decode_frame_index(body));
    if (type != ingest::kAck) return;
    session_.acknowledged_count = ingest::decode_frame_index(body);
    session_.first_acknowledgement_time =
        std::min(session_.first_acknowledgement_time, shard_.get_environment().get_time());
  };
  const std::size_t index = session_.channel_index;
  node_.send_ingest(connection_, ingest::kHello,
                    format_hello(format_channel_name(index), format_stream_key(index), index + 1,
                                 attempt, shard_.get_context().scenario.fps));
}

void Publisher::send_frames(std::uint64_t attempt, std::uint64_t frame_index) {
  const Scenario& scenario = shard_.get_context().scenario;
  Environment& environment = shard_.get_environment();
  const MonotonicTime send_time =
      session_.start_time + from_seconds(static_cast<double>(frame_index) / scenario.fps);
  environment.schedule(send_time - environment.get_time(), [=, this, &scenario] {
    if (attempt != session_.attempt || shard_.is_lost()) return;
    node_.send_ingest(connection_, ingest::kFrame,
                      ingest::encode_frame_index(frame_index) +
                          fmt::format("{:.<{}}", attempt, scenario.frame_padding_bytes));
    send_frames(attempt, frame_index + 1);
  });
}

}  // namespace vmesh::sim::fleet
