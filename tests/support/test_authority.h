#pragma once

#include <atomic>
#include <string>

#include "security/mutual_tls_context.h"
#include "support/temporary_directory.h"

namespace vmesh::test {

// A cluster authority in a temporary directory. Thread-safe.
class TestAuthority {
 public:
  TestAuthority() { security::create_cluster_authority(directory_.get_path()); }

  // Returns the directory of the new credentials.
  std::filesystem::path issue_files(security::Role role, const std::string& id) {
    std::filesystem::path path = directory_.get_path() / std::to_string(++issued_count_);
    security::issue_cluster_credentials(directory_.get_path(), {{role, id}, {"127.0.0.1"}}, path);
    return path;
  }

  security::MutualTlsPointer issue_credentials(security::Role role, const std::string& id) {
    return std::make_shared<security::MutualTlsContext>(issue_files(role, id));
  }

  [[nodiscard]] std::filesystem::path get_directory() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
  std::atomic<int> issued_count_ = 0;
};

// The authority that the tests of one process share.
inline TestAuthority& get_test_authority() {
  static TestAuthority authority;
  return authority;
}

}  // namespace vmesh::test
