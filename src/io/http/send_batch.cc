#include "http/send_batch.h"

#include <liburing.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace vmesh::http {
namespace {

// With MSG_DONTWAIT, io_uring reports EAGAIN instead of waiting for buffer space.
constexpr int kSendFlags = MSG_NOSIGNAL | MSG_DONTWAIT;
constexpr std::size_t kMinRingEntryCount = 4;

}  // namespace

void SendBatch::RingDeleter::operator()(io_uring* ring) const {
  io_uring_queue_exit(ring);
  delete ring;
}

void SendBatch::add_entry(std::uint64_t tag, int descriptor, std::string_view data) {
  if (entry_count_ == entries_.size()) entries_.emplace_back();
  Entry& entry = entries_[entry_count_++];
  entry.tag = tag;
  entry.descriptor = descriptor;
  entry.data = data;
  entry.result = -EIO;
}

std::span<const SendBatch::Entry> SendBatch::send_entries() {
  const std::span entries = std::span(entries_).first(std::exchange(entry_count_, 0));
  const std::size_t sent_count =
      entries.size() >= kMinRingEntryCount && open_ring() ? send_through_ring(entries) : 0;
  for (Entry& entry : entries.subspan(sent_count)) {
    entry.result = send(entry.descriptor, entry.data.data(), entry.data.size(), kSendFlags);
    if (entry.result < 0) entry.result = -errno;
  }
  return entries;
}

bool SendBatch::open_ring() {
  if (std::exchange(may_use_ring_, false)) {
    auto ring = std::make_unique<io_uring>();
    // The flag also excludes kernels before 5.18.
    if (io_uring_queue_init(kMaxEntryCount, ring.get(), IORING_SETUP_SUBMIT_ALL) == 0) {
      ring_.reset(ring.release());
    }
  }
  return ring_ != nullptr;
}

std::size_t SendBatch::send_through_ring(std::span<Entry> entries) {
  for (Entry& entry : entries) {
    io_uring_sqe* request = io_uring_get_sqe(ring_.get());
    io_uring_prep_send(request, entry.descriptor, entry.data.data(), entry.data.size(), kSendFlags);
    io_uring_sqe_set_data(request, &entry);
  }
  const std::size_t submitted_count = std::max(io_uring_submit(ring_.get()), 0);
  std::size_t completed_count = 0;
  while (completed_count < submitted_count) {
    io_uring_cqe* completion = nullptr;
    const int result = io_uring_wait_cqe(ring_.get(), &completion);
    if (result == -EINTR) continue;
    if (result != 0) break;  // Entries without a completion keep EIO.
    static_cast<Entry*>(io_uring_cqe_get_data(completion))->result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    ++completed_count;
  }
  if (completed_count < entries.size()) ring_.reset();  // Discards the unsubmitted requests.
  return submitted_count;
}

}  // namespace vmesh::http
