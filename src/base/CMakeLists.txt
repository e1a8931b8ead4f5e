file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_base SOURCES ${sources}
            LINKS fmt::fmt spdlog::spdlog tl::expected PkgConfig::xxhash OpenSSL::Crypto Threads::Threads)
