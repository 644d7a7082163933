#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

namespace vmesh::test {

// Runs an io_context on a thread of its own.
class IoThread {
 public:
  IoThread() : thread_([this] { io_context_.run(); }) {}
  ~IoThread() {
    io_context_.stop();
    thread_.join();
  }

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }

  // Calls `function` on the thread, and returns its result.
  template <typename Function>
  auto run_function(Function function) {
    return boost::asio::post(io_context_, boost::asio::use_future(std::move(function))).get();
  }

 private:
  boost::asio::io_context io_context_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{
      io_context_.get_executor()};
  std::thread thread_;
};

}  // namespace vmesh::test
