#pragma once

#include <fcntl.h>

#include <functional>
#include <map>
#include <memory>
#include <random>

#include "storage/disk.h"
#include "support/temporary_directory.h"

namespace vmesh::storage {

// Records what each sync has made durable, and so can create what a power loss may leave. It
// assumes no order between unsynced changes, and that a new directory is durable at once.
class VolatileDisk : public Disk {
 public:
  // `before_sync` may throw, which fails that sync. What `root` holds already counts as durable.
  VolatileDisk(const std::filesystem::path& root, std::function<void()> before_sync)
      : Disk(root, 0), before_sync_(std::move(before_sync)) {
    for (const std::filesystem::path& directory : list_directory(root)) {
      synced_names_[directory] = list_names(directory);
      for (const auto& [name, inode] : synced_names_[directory])
        inode->synced_size = inode->file.get_size();
    }
  }

  // Models the sync, and spares the test the real one.
  void sync_file(const File& file) override {
    before_sync_();
    if (std::filesystem::is_directory(file.get_path())) {
      synced_names_[file.get_path()] = list_names(file.get_path());
    } else {
      get_inode(file.get_path())->synced_size = file.get_size();
    }
  }

  // Each unsynced name and deletion, and a part of each unsynced append, persists at random. A hole
  // always does, which is the worse case.
  void write_image(const std::filesystem::path& target, std::mt19937_64& random) {
    std::map<const Inode*, std::filesystem::path> written_paths;
    for (const std::filesystem::path& directory : list_directory(get_root())) {
      std::filesystem::create_directories(target / directory.filename());
      for (const auto& [name, inode] : draw_names(directory, random)) {
        const std::filesystem::path path = target / directory.filename() / name;
        if (const auto [entry, is_new] = written_paths.try_emplace(inode, path); !is_new) {
          std::filesystem::create_hard_link(entry->second, path);
          continue;
        }
        const std::uint64_t size = inode->file.get_size();
        const std::uint64_t lost_size =
            random() % 2 == 0 ? 0 : random() % (size - inode->synced_size + 1);
        test::write_file(path, inode->file.read_range(0, size - lost_size));
      }
    }
  }

 private:
  struct Inode {
    File file;  // Keeps the content and the inode number after a deletion.
    std::uint64_t synced_size = 0;
  };
  using Names = std::map<std::filesystem::path, Inode*>;

  Inode* get_inode(const std::filesystem::path& path) {
    File file(path, O_RDONLY);
    const ino_t number = file.get_status().st_ino;
    return &inodes_.try_emplace(number, Inode{std::move(file)}).first->second;
  }

  Names list_names(const std::filesystem::path& directory) {
    Names names;
    for (const std::filesystem::path& path : list_directory(directory))
      names[path.filename()] = get_inode(path);
    return names;
  }

  Names draw_names(const std::filesystem::path& directory, std::mt19937_64& random) {
    const Names current_names = list_names(directory);
    Names names = synced_names_[directory];
    std::erase_if(names, [&](const auto& entry) {
      return !current_names.contains(entry.first) && random() % 2 == 0;
    });
    for (const auto& [name, inode] : current_names) {
      if (random() % 2 == 0) names[name] = inode;
    }
    return names;
  }

  std::function<void()> before_sync_;
  std::map<ino_t, Inode> inodes_;
  std::map<std::filesystem::path, Names> synced_names_;  // By directory.
};

}  // namespace vmesh::storage
