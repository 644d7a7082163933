// No test here opens a socket or resolves a name.

#include "webhook/address_guard.h"

#include <gtest/gtest.h>

#include "core/error.h"

namespace vmesh::webhook {
namespace {

std::string get_error_code(const std::string& url, bool allows_private = false) {
  try {
    check_url(url, allows_private);
  } catch (const Error& error) {
    return error.get_code();
  }
  return "";
}

TEST(AddressGuardTest, AcceptsOnlyGloballyReachableAddresses) {
  for (const char* text : {"0.0.0.0",      "10.255.255.255", "100.64.0.1",      "127.77.1.1",
                           "169.254.0.1",  "172.16.0.0",     "172.31.255.255",  "192.168.1.1",
                           "198.19.0.1",   "224.0.0.1",      "255.255.255.255", "::",
                           "::1",          "::127.0.0.1",    "::ffff:10.0.0.1", "64:ff9b::a00:1",
                           "64:ff9b:1::1", "2001::1",        "2002:7f00:1::",   "fd00::1",
                           "fe80::1",      "fec0::1",        "ff02::1"}) {
    EXPECT_FALSE(is_public_address(boost::asio::ip::make_address(text))) << text;
  }
  for (const char* text :
       {"9.255.255.255", "11.0.0.0", "100.128.0.0", "172.15.255.255", "172.32.0.0",
        "223.255.255.255", "::ffff:11.0.0.0", "64:ff9b::b00:0", "2001:200::", "2a00::"}) {
    EXPECT_TRUE(is_public_address(boost::asio::ip::make_address(text))) << text;
  }
}

TEST(AddressGuardTest, RefusesEverySpellingOfAPrivateHostUnlessAllowed) {
  for (const char* url :
       {"http://127.0.0.1:8/", "http://2130706433/", "http://0x7f.1/", "https://[::1]/",
        "http://[::ffff:7f00:1]/", "http://LocalHost./", "http://app.localhost/", "http://10.1/"}) {
    EXPECT_EQ(get_error_code(url), "private_address") << url;
    EXPECT_EQ(get_error_code(url, /*allows_private=*/true), "") << url;
  }
  EXPECT_EQ(get_error_code("https://shop.example/hooks?tenant=1"), "");
}

TEST(AddressGuardTest, RefusesOtherSchemesCredentialsAndControlCharacters) {
  for (const char* url : {"", "shop.example", "http://", "file:///tmp/a", "gopher://shop.example/",
                          "https://ann:secret@shop.example/", "https://shop.example/\r\nA: b"}) {
    EXPECT_EQ(get_error_code(url, /*allows_private=*/true), "bad_url") << url;
  }
}

}  // namespace
}  // namespace vmesh::webhook
