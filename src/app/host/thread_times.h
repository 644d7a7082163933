#pragma once

#include <map>
#include <string>

namespace vmesh::node {

// The CPU time of this process by the name of its threads. Not thread-safe.
class ThreadTimes {
 public:
  // The main thread is listed as `main_name`, since renaming it would rename the process.
  explicit ThreadTimes(std::string main_name) : main_name_(std::move(main_name)) {}

  // Returns seconds by name, without the prefix "vmesh-". A thread without that prefix counts as
  // "other". A thread that has ended keeps its last reading, so no value falls.
  [[nodiscard]] const std::map<std::string, double>& read_seconds();

 private:
  std::string main_name_;
  std::map<std::string, double> seconds_by_name_;
  std::map<std::string, double> seconds_by_thread_id_;  // At the last call.
};

}  // namespace vmesh::node
