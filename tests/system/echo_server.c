// An ordinary server with a thread for each client. It sends back all that it gets, and then "bye".
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <unistd.h>

static void* echo(void* argument) {
  const int client = (int)(intptr_t)argument;
  char buffer[32768];
  ssize_t size = 0;
  while ((size = read(client, buffer, sizeof buffer)) > 0 && write(client, buffer, (size_t)size) == size)
    continue;
  if (size == 0) send(client, "bye", 3, MSG_NOSIGNAL);
  close(client);
  return NULL;
}

int main(void) {
  const struct sockaddr_in6 any = {.sin6_family = AF_INET6, .sin6_port = htons(9000)};
  const int listener = socket(AF_INET6, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&any, sizeof any) != 0 || listen(listener, 128) != 0) return 1;
  for (pthread_t thread;; pthread_detach(thread)) {
    if (pthread_create(&thread, NULL, echo, (void*)(intptr_t)accept(listener, NULL, NULL)) != 0) return 1;
  }
}
