#include "file_writer.h"

#include <chrono>
#include <cstdio>
#include <stdexcept>
#include <utility>

namespace vmesh::bench {

FileWriter::FileWriter(const std::string& history_path, std::string traffic_path)
    : history_path_(history_path),
      history_file_(history_path),
      traffic_path_(std::move(traffic_path)),
      thread_([this](const std::stop_token& token) {
        for (; !token.stop_requested(); write_pending()) {
          std::this_thread::sleep_for(std::chrono::milliseconds(100));
        }
      }) {}

void FileWriter::append_history(std::string_view line) {
  const std::lock_guard lock(mutex_);
  pending_history_.append(line).push_back('\n');
}

void FileWriter::replace_traffic(std::string content) {
  const std::lock_guard lock(mutex_);
  pending_traffic_ = std::move(content);
}

void FileWriter::close() {
  thread_ = {};
  write_pending();
  history_file_.close();
  if (!history_file_) throw std::runtime_error("cannot write " + history_path_);
}

void FileWriter::write_pending() {
  std::unique_lock lock(mutex_);
  const std::string history = std::exchange(pending_history_, {});
  const std::string traffic = std::exchange(pending_traffic_, {});
  lock.unlock();
  history_file_ << history << std::flush;
  if (traffic.empty()) return;
  const std::string temporary_path = traffic_path_ + ".new";
  if (std::ofstream(temporary_path) << traffic << std::flush) {
    std::rename(temporary_path.c_str(), traffic_path_.c_str());
  }
}

}  // namespace vmesh::bench
