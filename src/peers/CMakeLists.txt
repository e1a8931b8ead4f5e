ccr_library(ccr_peers SOURCES peers.cpp LINKS ccr_net ccr_protocol)
