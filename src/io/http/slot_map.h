#pragma once

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <utility>
#include <vector>

namespace vmesh::http {

// Stores values under small keys, which it reuses. The values are contiguous whichever keys are
// removed, so their memory follows the current count. Only 8 bytes per key follow the peak count.
// Not thread-safe.
template <typename Value>
class SlotMap {
 public:
  using Key = std::uint32_t;
  struct Entry {
    Key key = 0;
    Value value;
  };

  // The key of the next insert_value.
  [[nodiscard]] Key get_next_key() const {
    return free_keys_.empty() ? static_cast<Key>(positions_.size()) : free_keys_.back();
  }

  Value& insert_value(Value value) {
    const Key key = get_next_key();
    if (free_keys_.empty()) {
      positions_.emplace_back();
    } else {
      free_keys_.pop_back();
    }
    positions_[key] = static_cast<std::uint32_t>(entries_.size());
    entries_.emplace_back(Entry{key, std::move(value)});
    return entries_.back().value;
  }

  // Requires that `key` has a value. Moves another value, and so invalidates all references.
  void remove_value(Key key) {
    const std::uint32_t position = std::exchange(positions_[key], kNoPosition);
    free_keys_.push_back(key);
    if (position + 1 < entries_.size()) {
      positions_[entries_.back().key] = position;
      Entry* entry = &entries_[position];  // Value need not be assignable.
      std::destroy_at(entry);
      std::construct_at(entry, std::move(entries_.back()));
    }
    entries_.pop_back();
  }

  // Returns null if `key` has no value.
  [[nodiscard]] Value* find_value(Key key) {
    if (key >= positions_.size() || positions_[key] == kNoPosition) return nullptr;
    return &entries_[positions_[key]].value;
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] auto begin() { return entries_.begin(); }
  [[nodiscard]] auto end() { return entries_.end(); }

 private:
  static constexpr std::uint32_t kNoPosition = std::numeric_limits<std::uint32_t>::max();
  // A block spans many pages, so freeing it lets the allocator return them to the system.
  using BlockOptions = boost::container::deque_options_t<boost::container::block_bytes<65536>>;

  boost::container::deque<Entry, void, BlockOptions> entries_;
  std::vector<std::uint32_t> positions_;  // In entries_, by key.
  std::vector<Key> free_keys_;
};

}  // namespace vmesh::http
