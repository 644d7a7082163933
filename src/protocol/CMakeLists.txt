add_layer(vmesh_protocol vmesh_base PkgConfig::PROTOCOL_PACKAGES)
