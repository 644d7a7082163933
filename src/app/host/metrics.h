#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/statistics.h"

namespace vmesh::node {

// The Prometheus metrics of one process. Not thread-safe, except where stated.
class Metrics {
 public:
  using Reader = std::function<double()>;
  using Family = std::map<std::vector<std::string>, double>;  // By the values of the labels.
  using FamilyReader = std::function<Family()>;

  Metrics();
  ~Metrics();
  Metrics(const Metrics&) = delete;
  Metrics& operator=(const Metrics&) = delete;

  // Increments vmesh_events_total{event=name}. `name` comes from a fixed set. Thread-safe.
  void count_event(std::string_view name);
  // Exports the event's counter from zero, so that a rule sees its first increase.
  void declare_event(std::string_view name);

  // Each adds a metric without labels. format_text calls `read_value`.
  void add_gauge(std::string name, std::string help, Reader read_value);
  void add_counter(std::string name, std::string help, Reader read_value);
  // Adds the series with label=value to the counter `name`. Calls for one name are consecutive.
  void add_labeled_counter(std::string name, std::string help, std::string label, std::string value,
                           Reader read_value);
  // Each adds one series for each entry that `read_values` returns, labeled with its key.
  void add_gauge_family(std::string name, std::string help, std::vector<std::string> labels,
                        FamilyReader read_values);
  void add_counter_family(std::string name, std::string help, std::vector<std::string> labels,
                          FamilyReader read_values);
  // `histogram` must outlive each format_text call.
  void add_histogram(std::string name, std::string help, const DelayHistogram& histogram);

  // Returns the body of GET /metrics.
  [[nodiscard]] std::string format_text() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vmesh::node
