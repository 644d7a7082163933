#include "node/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <cstdint>
#include <map>
#include <vector>

namespace vmesh::node {
namespace {

struct PolledMetric {
  std::string name;
  std::string help;
  prometheus::MetricType type;
  Metrics::Reader read_value;
};

}  // namespace

struct Metrics::State {
  std::map<std::string, std::uint64_t, std::less<>> event_counts;
  std::vector<PolledMetric> polled_metrics;
};

Metrics::Metrics() : state_(std::make_unique<State>()) {}
Metrics::~Metrics() = default;

void Metrics::count_event(std::string_view name) {
  auto entry = state_->event_counts.find(name);
  if (entry == state_->event_counts.end()) entry = state_->event_counts.emplace(name, 0).first;
  ++entry->second;
}

void Metrics::add_gauge(std::string name, std::string help, Reader read_value) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Gauge, std::move(read_value)});
}

void Metrics::add_counter(std::string name, std::string help, Reader read_value) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Counter, std::move(read_value)});
}

std::string Metrics::format_text() const {
  std::vector<prometheus::MetricFamily> families;
  families.push_back(
      {"vmesh_events_total", "Events by name, logged or not.", prometheus::MetricType::Counter});
  for (const auto& [name, count] : state_->event_counts) {
    prometheus::ClientMetric& sample = families.back().metric.emplace_back();
    sample.label = {{"event", name}};
    sample.counter.value = static_cast<double>(count);
  }
  for (const PolledMetric& metric : state_->polled_metrics) {
    prometheus::ClientMetric sample;
    sample.counter.value = sample.gauge.value = metric.read_value();
    families.push_back({metric.name, metric.help, metric.type, {sample}});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace vmesh::node
