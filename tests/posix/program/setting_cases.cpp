// What a program is given from outside, and what is taken from it.
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <ctime>
#include <fstream>
#include <sstream>
#include <tuple>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

CASE(variable) {
  const char* const value = getenv(hear().c_str());
  note(value != nullptr ? value : "unset");
}

CASE(set_zone) { setenv("TZ", hear().c_str(), 1); }

CASE(summer_noon) {
  const time_t moment = 1'782'907'200;  // 1 July 2026, in UTC
  char text[32];
  note({text, strftime(text, sizeof text, "%H:%M %Z", localtime(&moment))});
}

CASE(show_file) {
  std::ifstream file(hear());
  note(file ? (std::ostringstream() << file.rdbuf()).str() : "missing");
}

CASE(show_mode) {
  struct stat status{};
  stat(hear().c_str(), &status);
  note(std::to_string(status.st_mode & ACCESSPERMS));
}

CASE(rewrite_keeping_times) {
  const std::string path = hear();
  struct stat status{};
  stat(path.c_str(), &status);
  std::ofstream(path) << "its own";
  const timespec times[] = {status.st_atim, status.st_mtim};
  utimensat(AT_FDCWD, path.c_str(), times, 0);
}

CASE(replay) { note(take(open("journal", O_RDONLY))); }

CASE(append) {
  const int fd = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  const std::string text = hear();
  write(fd, text.data(), text.size());
  close(fd);
}

CASE(use_first_page) {
  const int fd = open("journal", O_RDWR);
  char byte = 0;
  off_t start = 0;
  SHOW(pread(fd, &byte, 1, 4095));
  SHOW(pwrite(fd, &byte, 1, 0));
  SHOW(sendfile(client(), fd, &start, 1));
  SHOW(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, fd, 0));
  SHOW(ftruncate(fd, 1));
  SHOW(lseek(fd, 0, SEEK_END));
}

CASE(rewrite) { pwrite(open("journal", O_WRONLY), "!", 1, 10); }
CASE(preallocate) { ftruncate(open("journal", O_WRONLY), 1 << 20); }
CASE(empty_journal) { truncate("journal", 0); }
CASE(map_journal) { std::ignore = mmap(nullptr, 1, PROT_READ, MAP_SHARED, open("journal", O_RDONLY), 0); }

CASE(write_file) { std::ofstream(hear()) << "its own"; }

}  // namespace
}  // namespace cases
