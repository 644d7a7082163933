#include "http/send_batch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "system/file_descriptor.h"

namespace vmesh::http {
namespace {

// Both sockets are blocking.
struct SocketPair {
  FileDescriptor sender;
  FileDescriptor receiver;
};

SocketPair create_socket_pair() {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

std::string read_available_bytes(const SocketPair& sockets) {
  std::string data(1 << 20, '\0');
  const ssize_t size = recv(sockets.receiver.get_value(), data.data(), data.size(), MSG_DONTWAIT);
  return data.substr(0, std::max<ssize_t>(size, 0));
}

class SendBatchTest : public testing::TestWithParam<bool> {
 protected:
  SendBatch batch_{/*may_use_ring=*/GetParam()};
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRing, SendBatchTest, testing::Bool());

TEST_P(SendBatchTest, SendsEachEntryOnceToItsSocket) {
  for (const std::size_t count : {SendBatch::kMaxEntryCount, std::size_t{1}, std::size_t{9}}) {
    std::vector<SocketPair> sockets;
    for (std::size_t index = 0; index < count; ++index) {
      sockets.push_back(create_socket_pair());
      batch_.add_entry(index, sockets.back().sender.get_value(), std::to_string(index + count));
    }
    EXPECT_EQ(batch_.is_full(), count == SendBatch::kMaxEntryCount);
    const auto entries = batch_.send_entries();
    ASSERT_EQ(entries.size(), count);
    for (const SendBatch::Entry& entry : entries) {
      EXPECT_EQ(entry.result, std::ssize(entry.data));
      EXPECT_EQ(read_available_bytes(sockets.at(entry.tag)), std::to_string(entry.tag + count));
    }
    EXPECT_TRUE(batch_.send_entries().empty());
  }
}

TEST_P(SendBatchTest, ReportsPartialFullAndClosedSocketsWithoutBlocking) {
  const std::array sockets{create_socket_pair(), create_socket_pair(), create_socket_pair(),
                           create_socket_pair()};
  const std::string large_data(8 << 20, 'x');
  send(sockets[1].sender.get_value(), large_data.data(), large_data.size(), MSG_DONTWAIT);
  shutdown(sockets[2].receiver.get_value(), SHUT_RDWR);
  batch_.add_entry(0, sockets[0].sender.get_value(), large_data);
  for (const int index : {1, 2, 3})
    batch_.add_entry(index, sockets.at(index).sender.get_value(), "ab");
  const auto entries = batch_.send_entries();
  EXPECT_LT(entries[0].result, std::ssize(large_data));
  EXPECT_EQ(entries[0].result, std::ssize(read_available_bytes(sockets[0])));
  EXPECT_EQ(entries[1].result, -EAGAIN);
  EXPECT_EQ(entries[2].result, -EPIPE);
  EXPECT_EQ(read_available_bytes(sockets[3]), "ab");
}

}  // namespace
}  // namespace vmesh::http
