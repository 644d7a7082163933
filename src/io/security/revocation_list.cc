#include "security/revocation_list.h"

#include "core/channel.h"
#include "core/digest.h"
#include "core/error.h"

namespace vmesh::security {

void RevocationList::add_id(const std::string& id) {
  if (ids_.contains(id)) return;
  check_name("id", id);
  if (ids_.size() >= kMaxIdCount) {
    throw Error("too_many_revocations", "cannot add id={}: the limit is {}", id, kMaxIdCount);
  }
  ids_.insert(id);
  digest_ += compute_hash(id);
  if (on_added_) on_added_(id);
}

void RevocationList::add_provisional_id(const std::string& id) {
  if (is_valid_name(id) && provisional_ids_.size() < kMaxIdCount) provisional_ids_.insert(id);
}

}  // namespace vmesh::security
