#include "security/etcd_crl.h"

#include "security/certificates.h"
#include "storage/file.h"

namespace vmesh::security {

void write_etcd_crl(const std::filesystem::path& path, const RevocationList::IdSet& ids) {
  replace_file(path, create_crl({ids.begin(), ids.end()}), {});
}

void extend_etcd_crl(const std::filesystem::path& path, const RevocationList::IdSet& ids) {
  const std::string previous_crl = storage::read_optional_file(path).value_or("");
  replace_file(path, create_crl({ids.begin(), ids.end()}, previous_crl), {});
}

void ensure_etcd_crl(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) write_etcd_crl(path, {});
}

std::vector<std::string> create_etcd_crl_flags(const std::filesystem::path& path) {
  return {"--client-crl-file=" + path.string(), "--peer-crl-file=" + path.string()};
}

}  // namespace vmesh::security
