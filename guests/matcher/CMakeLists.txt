# The engine is linked with whatever implements <ccr/guest.h>: the runtime, the floor or a test.
add_library(ccr_matcher STATIC
            accounts.cpp arrears.cpp books.cpp dictionary.cpp execution.cpp history.cpp kept_fills.cpp
            market.cpp matcher.cpp options.cpp order_entry.cpp order_table.cpp outbox.cpp prefill.cpp
            reports.cpp resend.cpp reserve.cpp roots.cpp session_rules.cpp saved_state.cpp validation.cpp
            credentials.cpp live_orders.cpp logon_queue.cpp strangers.cpp feed/trades.cpp)
target_include_directories(ccr_matcher PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(ccr_matcher PUBLIC ccr_fix PRIVATE CLI11::CLI11 crypt)
# An upgrade keeps the heap only between builds whose headers differ in nothing but comments and spacing.
file(GLOB headers CONFIGURE_DEPENDS *.h ../fix/*.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers})
set(layout "")
foreach(header ${headers})
  file(READ ${header} text)
  string(REGEX REPLACE "//[^\n]*|[ \n]" "" text "${text}")
  string(SHA256 layout "${layout}${text}")
endforeach()
set_source_files_properties(roots.cpp PROPERTIES COMPILE_DEFINITIONS CCR_MATCHER_HEADERS="${layout}")
ccr_instrumented_twin(ccr_matcher ccr_fix_instrumented CLI11::CLI11 crypt)

add_executable(ccr-matcher guest.cpp)
target_link_libraries(ccr-matcher PRIVATE ccr_matcher_instrumented ccr::guest)
install(TARGETS ccr-matcher)
