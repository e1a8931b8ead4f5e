# Runs at installation. The manual lies beside the README there, and the rest of the checkout is absent.
file(GLOB pages "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/ccr/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE "\\]\\((\\.\\./|docs/)" "](" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\(((bench|journal|tests)/[^)#]*)[^)]*\\)" "\\1 (`\\2` in the source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
