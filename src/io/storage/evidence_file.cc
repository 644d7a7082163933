#include "storage/evidence_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "core/digest.h"

namespace vmesh::storage {
namespace {

namespace fs = std::filesystem;

// A file holds the bytes of a DiskEvidence, and then the path of its data directory.
constexpr std::string_view kDirectory = "/dev/shm";

std::string get_name_prefix() { return fmt::format("vmesh-evidence-{}-", ::geteuid()); }

void write_at_start(const File& file, const void* data, std::size_t size) {
  if (::pwrite(file.get_descriptor(), data, size, 0) != static_cast<ssize_t>(size)) {
    throw_file_error("write", file.get_path(), errno);
  }
}

}  // namespace

fs::path get_evidence_path(const fs::path& data_directory) {
  const std::string digest = compute_digest(fs::weakly_canonical(data_directory).string());
  return fs::path(kDirectory) / (get_name_prefix() + encode_hex(digest));
}

void remove_orphaned_evidence() {
  for (const fs::path& path : list_directory(kDirectory)) {
    if (!path.filename().string().starts_with(get_name_prefix())) continue;
    try {
      const std::string content =
          File(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK).read_bytes(PATH_MAX);
      if (content.size() > sizeof(DiskEvidence) &&
          ::access(content.substr(sizeof(DiskEvidence)).c_str(), F_OK) != 0 && errno == ENOENT) {
        ::unlink(path.c_str());
      }
    } catch (const FileError&) {
      continue;  // A concurrent call has deleted it, or another user owns it.
    }
  }
}

EvidenceFile::EvidenceFile(const fs::path& data_directory)
    : file_(get_evidence_path(data_directory), O_RDWR | O_CREAT | O_NOFOLLOW) {
  // Every user may create files in kDirectory.
  struct stat status {};
  if (::fstat(file_.get_descriptor(), &status) != 0 || status.st_uid != ::geteuid() ||
      !file_.try_lock()) {
    throw Error("evidence_in_use", "{} belongs to another user, or another process has locked it",
                file_.get_path().string());
  }
  std::string content = file_.read_bytes(sizeof(DiskEvidence));
  content.resize(sizeof(DiskEvidence));
  std::memcpy(&recovered_evidence_, content.data(), content.size());
  content += fs::weakly_canonical(data_directory).string();
  write_at_start(file_, content.data(), content.size());  // Allocates the page.
}

void EvidenceFile::save_evidence(const DiskEvidence& evidence) const {
  write_at_start(file_, &evidence, sizeof(evidence));
}

}  // namespace vmesh::storage
