#include "storage/evidence_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/error_text.h"
#include "support/temporary_directory.h"

namespace vmesh::storage {
namespace {

namespace fs = std::filesystem;

class EvidenceFileTest : public testing::Test {
 protected:
  EvidenceFileTest() {
    fs::create_directory(data_directory);
    EvidenceFile(data_directory).save_evidence({1, 2, 3});
  }
  ~EvidenceFileTest() override { fs::remove(evidence_path); }

  test::TemporaryDirectory directory;
  fs::path data_directory = directory.get_path() / "data";
  fs::path evidence_path = get_evidence_path(data_directory);
};

TEST_F(EvidenceFileTest, NextProcessesRecoverTheLastValueUnderAnySpellingOfThePath) {
  fs::create_directory_symlink(data_directory, directory.get_path() / "link");
  for (const char* name : {"data", "link", "data/../data/"}) {
    EXPECT_THAT(EvidenceFile(directory.get_path() / name).get_recovered_evidence(),
                testing::FieldsAre(1, 2, 3));
  }
}

TEST_F(EvidenceFileTest, ErasedFileGivesNoEvidence) {
  fs::remove(evidence_path);
  EXPECT_THAT(EvidenceFile(data_directory).get_recovered_evidence(), testing::FieldsAre(0, 0, 0));
}

TEST_F(EvidenceFileTest, RefusesSecondHolder) {
  const EvidenceFile first(data_directory);
  EXPECT_THAT(test::get_error_text([&] { return EvidenceFile(data_directory); }),
              testing::StartsWith("evidence_in_use"));
}

TEST_F(EvidenceFileTest, IsRemovedOnlyAfterItsDataDirectory) {
  remove_orphaned_evidence();
  EXPECT_TRUE(fs::exists(evidence_path));
  fs::remove(data_directory);
  remove_orphaned_evidence();
  EXPECT_FALSE(fs::exists(evidence_path));
}

}  // namespace
}  // namespace vmesh::storage
