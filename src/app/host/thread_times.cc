#include "host/thread_times.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace vmesh::node {
namespace {

constexpr std::string_view kNamePrefix = "vmesh-";
constexpr int kSkippedFieldCount = 11;  // Between comm and utime. See proc(5).

}  // namespace

const std::map<std::string, double>& ThreadTimes::read_seconds() {
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  std::map<std::string, double> readings;
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", error)) {
    std::string line;
    if (!std::getline(std::ifstream(task.path() / "stat"), line)) continue;  // It has ended.
    const std::size_t name_begin = line.find('(') + 1;
    const std::size_t name_end = line.rfind(')');
    std::istringstream fields(line.substr(name_end + 1));
    std::string field;
    for (int index = 0; index < kSkippedFieldCount; ++index) fields >> field;
    double user_ticks = 0;
    double system_ticks = 0;
    fields >> user_ticks >> system_ticks;

    const std::string thread_id = task.path().filename();
    std::string name = line.substr(name_begin, name_end - name_begin);
    name = thread_id == std::to_string(getpid()) ? main_name_
           : name.starts_with(kNamePrefix)       ? name.substr(kNamePrefix.size())
                                                 : "other";
    const double seconds = readings[thread_id] = (user_ticks + system_ticks) / ticks_per_second;
    seconds_by_name_[name] += std::max(seconds - seconds_by_thread_id_[thread_id], 0.0);
  }
  if (!error) seconds_by_thread_id_ = std::move(readings);
  return seconds_by_name_;
}

}  // namespace vmesh::node
