#include "host/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <mutex>
#include <vector>

namespace vmesh::node {
namespace {

using Samples = std::vector<prometheus::ClientMetric>;

struct PolledMetric {
  std::string name;
  std::string help;
  prometheus::MetricType type;
  std::function<Samples()> read_samples;
};

prometheus::ClientMetric create_sample(std::vector<prometheus::ClientMetric::Label> labels,
                                       double value) {
  prometheus::ClientMetric sample;
  sample.label = std::move(labels);
  sample.counter.value = sample.gauge.value = value;
  return sample;
}

auto create_sample_reader(Metrics::Reader read_value,
                          std::vector<prometheus::ClientMetric::Label> labels = {}) {
  return [read_value = std::move(read_value), labels = std::move(labels)] {
    return Samples{create_sample(labels, read_value())};
  };
}

auto create_family_reader(std::vector<std::string> labels, Metrics::FamilyReader read_values) {
  return [labels = std::move(labels), read_values = std::move(read_values)] {
    Samples samples;
    for (const auto& [key, value] : read_values()) {
      prometheus::ClientMetric& sample = samples.emplace_back(create_sample({}, value));
      for (const std::string& label : labels)
        sample.label.push_back({label, key.at(sample.label.size())});
    }
    return samples;
  };
}

prometheus::ClientMetric create_histogram_sample(const DelayHistogram& histogram) {
  prometheus::ClientMetric sample;
  sample.histogram.sample_sum = histogram.sum_seconds;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    sample.histogram.sample_count += histogram.counts.at(index);
    // The serializer adds the bucket without a bound.
    if (index == kDelayBoundsSeconds.size()) break;
    sample.histogram.bucket.push_back(
        {sample.histogram.sample_count, kDelayBoundsSeconds.at(index)});
  }
  return sample;
}

}  // namespace

struct Metrics::State {
  std::mutex mutex;  // Guards event_counts.
  std::map<std::string, std::uint64_t, std::less<>> event_counts;
  std::vector<PolledMetric> polled_metrics;
};

Metrics::Metrics() : state_(std::make_unique<State>()) {}
Metrics::~Metrics() = default;

void Metrics::count_event(std::string_view name) {
  const std::lock_guard lock(state_->mutex);
  auto entry = state_->event_counts.find(name);
  if (entry == state_->event_counts.end()) entry = state_->event_counts.emplace(name, 0).first;
  ++entry->second;
}

void Metrics::declare_event(std::string_view name) {
  const std::lock_guard lock(state_->mutex);
  state_->event_counts.emplace(name, 0);
}

void Metrics::add_gauge(std::string name, std::string help, Reader read_value) {
  state_->polled_metrics.push_back({std::move(name), std::move(help), prometheus::MetricType::Gauge,
                                    create_sample_reader(std::move(read_value))});
}

void Metrics::add_counter(std::string name, std::string help, Reader read_value) {
  state_->polled_metrics.push_back({std::move(name), std::move(help),
                                    prometheus::MetricType::Counter,
                                    create_sample_reader(std::move(read_value))});
}

void Metrics::add_labeled_counter(std::string name, std::string help, std::string label,
                                  std::string value, Reader read_value) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Counter,
       create_sample_reader(std::move(read_value), {{std::move(label), std::move(value)}})});
}

void Metrics::add_gauge_family(std::string name, std::string help, std::vector<std::string> labels,
                               FamilyReader read_values) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Gauge,
       create_family_reader(std::move(labels), std::move(read_values))});
}

void Metrics::add_counter_family(std::string name, std::string help,
                                 std::vector<std::string> labels, FamilyReader read_values) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Counter,
       create_family_reader(std::move(labels), std::move(read_values))});
}

void Metrics::add_histogram(std::string name, std::string help, const DelayHistogram& histogram) {
  state_->polled_metrics.push_back(
      {std::move(name), std::move(help), prometheus::MetricType::Histogram,
       [&histogram] { return Samples{create_histogram_sample(histogram)}; }});
}

std::string Metrics::format_text() const {
  std::vector<prometheus::MetricFamily> families;
  families.push_back(
      {"vmesh_events_total", "Events by name, logged or not.", prometheus::MetricType::Counter});
  std::unique_lock lock(state_->mutex);
  for (const auto& [name, count] : state_->event_counts) {
    prometheus::ClientMetric& sample = families.back().metric.emplace_back();
    sample.label = {{"event", name}};
    sample.counter.value = static_cast<double>(count);
  }
  lock.unlock();
  for (const PolledMetric& metric : state_->polled_metrics) {
    if (families.back().name != metric.name) {
      families.push_back({metric.name, metric.help, metric.type});
    }
    std::ranges::move(metric.read_samples(), std::back_inserter(families.back().metric));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace vmesh::node
