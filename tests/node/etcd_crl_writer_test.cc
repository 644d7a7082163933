#include "host/etcd_crl_writer.h"

#include <gtest/gtest.h>
#include <openssl/x509.h>

#include "security/etcd_crl.h"
#include "security/openssl.h"
#include "support/temporary_directory.h"

namespace vmesh::control {
namespace {

// The controller has a new disk, and the file has two ids.
class EtcdCrlWriterTest : public testing::Test {
 protected:
  EtcdCrlWriterTest() { security::write_etcd_crl(path_, {"first", "second"}); }

  void send_report(const NodeId& node_id, std::uint64_t digest) {
    pb::Message message;
    message.mutable_control()->mutable_report_request();
    message.set_revocation_digest(digest);
    writer_.handle_message(node_id, message);
  }

  // Returns the number of entries in the file after the update.
  int update_file(bool hears_fleet) {
    writer_.update_file(hears_fleet, now_ += 2s);
    const security::OpenSslPointer<BIO> file(BIO_new_file(path_.c_str(), "rb"));
    const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> crl(
        d2i_X509_CRL_bio(file.get(), nullptr), X509_CRL_free);
    EXPECT_NE(crl, nullptr);
    return crl ? std::max(sk_X509_REVOKED_num(X509_CRL_get_REVOKED(crl.get())), 0) : -1;
  }

  test::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "etcd.crl";
  security::RevocationList list_;
  EtcdCrlWriter writer_{path_, list_};
  MonotonicTime now_;
};

TEST_F(EtcdCrlWriterTest, KeepsEntriesWhileAnyNodeHasAnotherList) {
  EXPECT_EQ(update_file(true), 2);
  send_report("c1-n1", 0);
  send_report("c2-n1", 7);
  EXPECT_EQ(update_file(true), 2);
  list_.add_id("second");
  list_.add_id("third");
  EXPECT_EQ(update_file(true), 3);
}

TEST_F(EtcdCrlWriterTest, DropsEntriesThatTheFleetLacks) {
  send_report("c1-n1", 0);
  EXPECT_EQ(update_file(false), 2);
  EXPECT_EQ(update_file(true), 0);
  list_.add_id("third");
  EXPECT_EQ(update_file(true), 1);
}

TEST_F(EtcdCrlWriterTest, ReplacesAMissingOrDamagedFile) {
  std::filesystem::resize_file(path_, 10);
  EXPECT_EQ(update_file(false), 0);
  std::filesystem::remove(path_);
  list_.add_id("third");
  EXPECT_EQ(update_file(false), 1);
}

}  // namespace
}  // namespace vmesh::control
