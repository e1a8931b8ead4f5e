// Answers each connection with the file `greeting` and a count, which it saves as it ends.
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int count;

static void save_and_end(int signal_number) {
  FILE* file = fopen("count", "w");
  fprintf(file, "%d", count);
  _exit(fclose(file));
}

static void load(const char* name, const char* format, void* value) {
  FILE* file = fopen(name, "r");
  if (file != NULL && fscanf(file, format, value) == 1) fclose(file);
}

int main(void) {
  char greeting[16] = "";
  load("greeting", "%15s", greeting);
  load("count", "%d", &count);
  signal(SIGTERM, save_and_end);
  struct sockaddr_in address = {AF_INET, htons(7000)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 8)) return 1;
  for (;;) {
    const int client = accept(listener, NULL, NULL);
    dprintf(client, "%s %d\n", greeting, ++count);
    close(client);
  }
}
