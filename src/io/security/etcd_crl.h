#pragma once

// The file from which an etcd member learns the revoked ids. etcd reads it for each new connection,
// compares only serial numbers, and refuses every connection if it is missing.

#include <filesystem>
#include <string>
#include <vector>

#include "security/revocation_list.h"

namespace vmesh::security {

// Replaces the file durably. Throws as storage::File does.
void write_etcd_crl(const std::filesystem::path& path, const RevocationList::IdSet& ids);
// The same, but it keeps the entries that the file has.
void extend_etcd_crl(const std::filesystem::path& path, const RevocationList::IdSet& ids);
// Writes an empty list unless the file exists.
void ensure_etcd_crl(const std::filesystem::path& path);

[[nodiscard]] std::vector<std::string> create_etcd_crl_flags(const std::filesystem::path& path);

}  // namespace vmesh::security
