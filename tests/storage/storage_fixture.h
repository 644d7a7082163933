#pragma once

#include <gmock/gmock.h>

#include <random>

#include "core/digest.h"
#include "storage/disk.h"
#include "storage/handlers.h"
#include "support/blocking_queue.h"
#include "support/error_text.h"
#include "support/temporary_directory.h"

namespace vmesh::storage {

// Returns incompressible bytes, as media is.
inline std::string generate_bytes(std::uint64_t seed, std::size_t size) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

inline SegmentPointer create_segment(const std::string& body) {
  auto segment = std::make_shared<pb::Segment>();
  segment->set_body(body);
  segment->mutable_info()->set_size(body.size());
  segment->mutable_info()->set_digest(compute_digest(body));
  return segment;
}

class StorageFixture : public testing::Test {
 public:
  Handlers create_handlers() {
    return {.on_input = [this](Input input) { inputs.push(std::move(input)); },
            .on_event = [this](Event event) { events.push(std::move(event)); }};
  }

  template <typename Expected>
  Expected pop_input() {
    return std::get<Expected>(inputs.pop());
  }

  static void flip_bit(const std::filesystem::path& path, std::size_t offset) {
    std::string content = read_file(path);
    content.at(offset) ^= 1;
    test::write_file(path, content);
  }

  static constexpr std::uint64_t kLimitBytes = 100'000;
  test::TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path() / "missing" / "data";
  Disk disk{root, kLimitBytes};
  test::BlockingQueue<Input> inputs;
  test::BlockingQueue<Event> events;
};

}  // namespace vmesh::storage
