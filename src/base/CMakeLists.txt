add_layer(vmesh_base vmesh_proto Boost::headers fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto
          PkgConfig::BASE_PACKAGES)
