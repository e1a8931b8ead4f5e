#!/usr/bin/env python3
"""Bug 1662: a signal ends a program that has written no file only with --force.

A server quits on USR1, as memcached does. Trigger: it does so only at its next tick, and not at once.
"""
from lab import main, until
from posix_lib import Line, build

SERVER = r"""
static int count, tick_ms;
static volatile sig_atomic_t should_quit;

static void on_usr1(int number) { should_quit = 1; if (!tick_ms) exit(0); }
static void* tick(void* unused) { while (!should_quit) poll(0, 0, 100); poll(0, 0, tick_ms); exit(0); }

static void setup(int argc, char** argv) {
  pthread_t ticker;
  tick_ms = atoi(argv[2]);
  signal(SIGUSR1, on_usr1);
  pthread_create(&ticker, 0, tick, 0);
}

static void handle(int fd, char* line) { reply(fd, "%d", count += !strcmp(line, "put")); }
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER), 9000, 1000 if trigger else 0])
    assert Line()("put") == "1"
    code, _ = lab.ccr("signal", "kv", "USR1")
    if until(lambda: "has exited" in lab.status()["reason"], 5):
        return f"a confirmed count is gone after `ccr signal kv USR1`, which exited with {code}"


main(scenario)
