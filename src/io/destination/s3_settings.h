#pragma once

#include <string>
#include <string_view>

namespace vmesh::destination {

struct S3Settings {
  std::string bucket_url;  // Ends with "/".
  std::string prefix;      // Empty, or ends with "/".
  std::string region;
  std::string ca_file;
};

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

// Each reads the standard AWS environment variables and files, and never a metadata service.
// Each throws Error "bad_destination".
[[nodiscard]] S3Settings read_s3_settings(const std::string& url, std::string endpoint);
[[nodiscard]] S3Credentials read_s3_credentials();

// Percent-encodes all but the unreserved characters and those in `kept`, as signatures require.
[[nodiscard]] std::string encode_uri(std::string_view text, std::string_view kept = {});

}  // namespace vmesh::destination
