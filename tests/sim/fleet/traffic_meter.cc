#include "sim/fleet/traffic_meter.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

namespace vmesh::sim::fleet {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::uint64_t kSegmentSeconds = 2;

const google::protobuf::FieldDescriptor* get_kind(const pb::Message& message) {
  const auto find_field = [](const auto& body) {
    return body.GetDescriptor()->FindFieldByNumber(body.body_case());
  };
  if (message.has_log()) return find_field(message.log());
  if (message.has_delivery()) return find_field(message.delivery());
  return message.has_control() ? find_field(message.control()) : find_field(message);
}

double round_to_tenths(double value) { return std::round(value * 10) / 10; }

}  // namespace

Json summarize_values(const std::vector<double>& values) {
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return {{"mean", round_to_tenths(sum / static_cast<double>(values.size()))},
          {"max", round_to_tenths(std::ranges::max(values))}};
}

Json summarize_percentiles(std::vector<double> values) {
  Json summary = {{"count", values.size()}};
  if (values.empty()) return summary;
  std::ranges::sort(values);
  for (const auto& [name, percent] :
       {std::pair{"p50", 50}, {"p90", 90}, {"p99", 99}, {"max", 100}}) {
    summary[name] = std::round(1e3 * values[(values.size() * percent - 1) / 100]) / 1e3;
  }
  return summary;
}

TrafficMeter::TrafficMeter(const Fleet& fleet, std::vector<std::uint64_t> bitrates_bps)
    : fleet_(fleet),
      bitrates_bps_(std::move(bitrates_bps)),
      histories_(fleet.get_processes().size()) {
  reset();
  for (const auto& shard : fleet.get_shards()) {
    shard->get_context().observe_message = std::bind_front(&TrafficMeter::record_message, this);
  }
}

void TrafficMeter::record_message(const Process& source, const Process& destination,
                                  const pb::Message& message, std::size_t size) {
  Sender& sender = senders_[source.get_address()];
  ++sender.message_counts[destination.get_address()];
  ++sender.kind_counts[get_kind(message)];
  sender.byte_count += size;
  if (message.control().has_report_response()) sender.directory_byte_count += size;
  if (!message.has_delivery() || &source == &destination) return;
  const pb::DeliveryMessage& body = message.delivery();
  History& history = histories_[source.get_address()];
  if (body.has_admit_request() || body.has_admit_reply()) {
    history.join_peers.insert(destination.get_address());
  }
  history.max_fan_in = std::max(history.max_fan_in,
                                history.fan_in.record_message(source.get_id(), destination.get_id(),
                                                              message, fleet_.get_time()));
  const bool is_remote = source.get_info().cabinet() != destination.get_info().cabinet();
  const auto record_push = [&](LogNumber number) {
    sender.pushed_logs.emplace(destination.get_address(), LogId{message.channel_id(), number});
    fleet_.get_node_by_host(source.get_info().host())
        .add_viewer_bytes(kSegmentSeconds * bitrates_bps_.at(number - kSourceLog) / 8);
    if (is_remote) ++sender.remote_segment_count;
  };
  if (body.has_push()) record_push(message.log_number());
  for (const pb::RenditionNotice& notice : body.notice().renditions()) {
    if (notice.has_segment()) record_push(notice.log_number());
  }
  if (body.fetch_reply().has_segment() && is_remote) ++sender.remote_segment_count;
}

std::vector<double> TrafficMeter::count_join_peers() const {
  std::vector<double> counts;
  for (std::size_t address = 0; address + fleet_.get_controllers().size() < histories_.size();
       ++address) {
    counts.push_back(static_cast<double>(histories_[address].join_peers.size()));
  }
  return counts;
}

std::uint64_t TrafficMeter::count_directory_bytes() const {
  return std::transform_reduce(senders_.begin(), senders_.end(), std::uint64_t{0}, std::plus(),
                               std::mem_fn(&Sender::directory_byte_count));
}

std::size_t TrafficMeter::get_max_fan_in() const {
  return std::ranges::max_element(histories_, {}, &History::max_fan_in)->max_fan_in;
}

void TrafficMeter::reset() {
  const std::size_t process_count = fleet_.get_processes().size();
  senders_.assign(process_count, {.message_counts = std::vector<std::uint32_t>(process_count)});
  start_time_ = fleet_.get_time();
}

Json TrafficMeter::create_report() const {
  const std::size_t node_count = senders_.size() - fleet_.get_controllers().size();
  return {{"node", summarize_processes(0, node_count)},
          {"controller", summarize_processes(node_count, senders_.size())}};
}

double TrafficMeter::get_pushed_bps(Address address) const {
  std::uint64_t total_bps = 0;
  for (const auto& [receiver, log_id] : senders_[address].pushed_logs) {
    total_bps += bitrates_bps_.at(log_id.number - kSourceLog);
  }
  return static_cast<double>(total_bps);
}

Json TrafficMeter::summarize_processes(std::size_t begin, std::size_t end) const {
  const double duration_s = to_seconds(fleet_.get_time() - start_time_);
  std::map<std::string, std::vector<double>> samples;
  std::map<std::string, double> kind_rates;
  std::vector<std::set<LogId>> fetched_logs(senders_.size());
  for (const Sender& sender : senders_) {
    for (const auto& [address, log_id] : sender.pushed_logs) fetched_logs[address].insert(log_id);
  }
  for (std::size_t address = begin; address < end; ++address) {
    if (fleet_.get_shard(static_cast<Address>(address)).is_lost()) continue;
    const Sender& sender = senders_[address];
    double sent_count = 0;
    double received_count = 0;
    double peer_count = 0;
    for (std::size_t peer = 0; peer < senders_.size(); ++peer) {
      sent_count += sender.message_counts[peer];
      received_count += senders_[peer].message_counts[address];
      if (sender.message_counts[peer] + senders_[peer].message_counts[address] > 0) ++peer_count;
    }
    samples["fetched_renditions"].push_back(static_cast<double>(fetched_logs[address].size()));
    samples["peers"].push_back(peer_count);
    samples["sent_per_s"].push_back(sent_count / duration_s);
    samples["received_per_s"].push_back(received_count / duration_s);
    samples["sent_kib_per_s"].push_back(static_cast<double>(sender.byte_count) / 1024 / duration_s);
    samples["uplink_segments_per_s"].push_back(static_cast<double>(sender.remote_segment_count) /
                                               duration_s);
    for (const auto& [kind, count] : sender.kind_counts) {
      kind_rates[kind->name()] += static_cast<double>(count) / duration_s;
    }
  }
  Json report;
  for (const auto& [name, values] : samples) report[name] = summarize_values(values);
  for (const auto& [name, rate] : kind_rates) {
    report["mean_sent_per_s_by_kind"][name] =
        round_to_tenths(rate / static_cast<double>(samples["peers"].size()));
  }
  return report;
}

}  // namespace vmesh::sim::fleet
