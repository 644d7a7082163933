#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>

namespace vmesh::security {

// The ids whose certificates are refused. It only grows, so copies merge in any order without a
// coordinator. Not thread-safe.
class RevocationList {
 public:
  using IdSet = std::set<std::string, std::less<>>;
  static constexpr std::size_t kMaxIdCount = 20'000;

  // `on_added` runs inside add_id, once for each new id.
  explicit RevocationList(std::function<void(const std::string& id)> on_added = {})
      : on_added_(std::move(on_added)) {}

  // Throws Error "bad_name" or "too_many_revocations".
  void add_id(const std::string& id);

  // Only `contains` includes a provisional id, so it is neither saved nor passed on. An invalid or
  // excess one is ignored.
  void add_provisional_id(const std::string& id);
  void clear_provisional_ids() { provisional_ids_.clear(); }

  [[nodiscard]] bool contains(std::string_view id) const {
    return ids_.contains(id) || provisional_ids_.contains(id);
  }
  [[nodiscard]] const IdSet& get_ids() const { return ids_; }
  // Equal for equal lists, and 0 for an empty one.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  std::function<void(const std::string&)> on_added_;
  IdSet ids_;
  IdSet provisional_ids_;
  std::uint64_t digest_ = 0;
};

}  // namespace vmesh::security
