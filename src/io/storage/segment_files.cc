#include "storage/segment_files.h"

#include <fcntl.h>

#include <algorithm>

namespace vmesh::storage {

std::map<SegmentKey, std::uint64_t> SegmentFiles::recover_sizes() {
  std::map<SegmentKey, std::uint64_t> sizes;
  const std::vector<std::filesystem::path> paths = list_directory(directory_);
  // After a process crash, a rename may be only in the page cache.
  if (!paths.empty()) disk_.sync_directory(directory_);
  for (const std::filesystem::path& path : paths) {
    if (const auto key = parse_segment_file_name(path.filename().string())) {
      sizes[*key] = get_file_size(path);
    } else if (path.extension() == Disk::kTemporarySuffix) {
      disk_.remove_file(path);
    }
  }
  const std::set<FileId> extent_ids = extents_.recover_extents();
  for (const std::filesystem::path& path : paths) {
    const auto name = parse_reference_file_name(path.filename().string());
    if (!name) continue;
    if (std::ranges::includes(extent_ids, name->extent_ids) &&
        sizes.try_emplace(name->key, name->size).second) {
      add_reference_name(*name);
    } else {
      disk_.remove_file(path);  // An extent is lost, or a crash has interrupted its replacement.
    }
  }
  return sizes;
}

std::vector<std::string> SegmentFiles::store_segments(
    std::span<const StoreSegment> effects, std::span<const IndexedFilePointer> wal_files) {
  std::vector<std::string> errors(effects.size());
  std::map<std::size_t, StagedSegment> staged;
  // Runs `step` for each segment that has not failed.
  const auto run_step = [&](const auto& step) {
    for (std::size_t index = 0; index < effects.size(); ++index) {
      try {
        if (errors[index].empty()) step(index);
      } catch (const Error& error) {
        errors[index] = error.what();
      }
    }
  };
  run_step([&](std::size_t index) {
    staged.emplace(index, stage_segment(effects[index].key, *effects[index].segment, wal_files));
  });
  run_step([&](std::size_t index) { disk_.install_file(staged.at(index).file); });
  bool is_directory_synced = false;
  run_step([&](std::size_t index) {
    if (!is_directory_synced) disk_.sync_directory(directory_);
    is_directory_synced = true;
    if (!staged.at(index).has_references) delete_reference_file(effects[index].key);
  });
  for (const auto& [index, segment] : staged) {
    try {
      if (segment.has_references && !errors[index].empty())
        delete_reference_file(effects[index].key);
    } catch (const Error& error) {
      errors[index] = error.what();
    }
  }
  return errors;
}

SegmentFiles::StagedSegment SegmentFiles::stage_segment(
    const SegmentKey& key, const pb::Segment& segment,
    std::span<const IndexedFilePointer> wal_files) {
  // A replacement is always a plain file, which has precedence in recover_sizes.
  std::vector<Reference> references;
  std::error_code error;
  if (!find_reference_name(key) && !std::filesystem::exists(get_path(key), error) && !error) {
    references = link_references(segment.body(), wal_files);
  }
  if (references.empty()) {
    return {disk_.stage_file(directory_ / format_segment_file_name(key),
                             {encode_segment_header(key, segment.info()), segment.body()})};
  }
  ReferenceFileName name{key, segment.body().size()};
  for (const Reference& reference : references) name.extent_ids.insert(reference.file_id);
  add_reference_name(name);
  try {
    return {disk_.stage_file(get_path(key), {encode_reference_file(key, segment, references)}),
            /*has_references=*/true};
  } catch (const Error&) {
    delete_reference_file(key);
    throw;
  }
}

std::vector<Reference> SegmentFiles::link_references(
    std::string_view body, std::span<const IndexedFilePointer> wal_files) {
  std::vector<Reference> references = find_references(body, wal_files);
  try {
    for (const IndexedFilePointer& file : wal_files) {
      if (std::ranges::count(references, file->get_id(), &Reference::file_id) > 0) {
        extents_.link_file(file);
      }
    }
  } catch (const FileError&) {
    return {};  // A trim may have deleted the file since.
  }
  return references;
}

pb::Segment SegmentFiles::load_segment(const SegmentKey& key) {
  std::string bytes = disk_.read_file(get_path(key));
  const std::optional<ReferenceFileName> name = find_reference_name(key);
  if (!name) return decode_segment_file(key, std::move(bytes));
  std::map<FileId, File> extents;
  for (const FileId file_id : name->extent_ids) {
    try {
      extents.try_emplace(file_id, extents_.get_path(file_id), O_RDONLY);
    } catch (const FileError& error) {
      if (error.get_code() != "file_not_found") throw;
    }
  }
  // The disk then reads the ranges in parallel.
  for (const Reference& reference : list_references(bytes)) {
    const auto extent = extents.find(reference.file_id);
    if (extent != extents.end()) extent->second.prefetch_range(reference.offset, reference.size);
  }
  return decode_reference_file(key, bytes, [&](const Reference& reference) {
    const auto extent = extents.find(reference.file_id);
    const bool is_present = extent != extents.end() && reference.offset < extent->second.get_size();
    return is_present ? extent->second.read_range(reference.offset, reference.size) : "";
  });
}

void SegmentFiles::delete_segment(const SegmentKey& key) {
  delete_reference_file(key);
  disk_.remove_file(get_path(key));
}

void SegmentFiles::quarantine_segment(const SegmentKey& key) {
  disk_.quarantine_path(get_path(key));
  delete_reference_file(key);
}

std::filesystem::path SegmentFiles::get_path(const SegmentKey& key) const {
  const std::optional<ReferenceFileName> name = find_reference_name(key);
  return directory_ / (name ? format_reference_file_name(*name) : format_segment_file_name(key));
}

void SegmentFiles::reclaim_space() {
  extents_.reclaim_space([this](const SegmentKey& key) {
    const std::optional<ReferenceFileName> name = find_reference_name(key);
    if (!name) throw_file_error("read the references of", get_path(key), ENOENT);
    return list_references(disk_.read_file(directory_ / format_reference_file_name(*name)));
  });
}

void SegmentFiles::add_reference_name(const ReferenceFileName& name) {
  for (const FileId file_id : name.extent_ids) extents_.add_referrer(file_id, name.key);
  const std::lock_guard lock(mutex_);
  reference_names_[name.key] = name;
}

void SegmentFiles::delete_reference_file(const SegmentKey& key) {
  const std::optional<ReferenceFileName> name = find_reference_name(key);
  if (!name) return;
  disk_.remove_file(directory_ / format_reference_file_name(*name));
  for (const FileId file_id : name->extent_ids) extents_.remove_referrer(file_id, key);
  const std::lock_guard lock(mutex_);
  reference_names_.erase(key);
}

std::optional<ReferenceFileName> SegmentFiles::find_reference_name(const SegmentKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = reference_names_.find(key);
  return entry == reference_names_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace vmesh::storage
