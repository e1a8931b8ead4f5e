// Answers each connection with $GREETING and a count, which it takes from the size of its journal.
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kLineBytes = 3000 };

int main(void) {
  const int journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0600);
  struct sockaddr_in address = {AF_INET, htons(7000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 8)) return 1;
  for (int last = -1;;) {
    const int client = accept(listener, NULL, NULL);
    const long count = lseek(journal, 0, SEEK_END) / kLineBytes + 1;
    dprintf(journal, "%*ld\n", kLineBytes - 1, count);
    dprintf(client, "%s %ld\n", getenv("GREETING"), count);
    close(last);  // so that one is always open
    last = client;
  }
}
