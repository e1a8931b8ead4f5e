"""A lone client's request computes for longer than --hang-limit, which is allowed while no client, reply or
command waits. Trigger: the standby's host dies meanwhile. The repair wants an epoch, so the request is taken
for a hang twice, and its client is closed. In the control no host dies."""
import time

from lab import main, say
from posix_lib import Line, build


SOURCE = r"""
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) {
  for (time_t end = time(0) + atol(line); time(0) < end;) compute(20);
  reply(fd, "done");
}
"""


def scenario(lab, trigger):
    lab.create(memory="128MiB", program=(build(lab, SOURCE), 9000), flags=("--hang-limit", "2s"))
    client = Line(timeout=40)
    assert client("0") == "done" and lab.protected()
    time.sleep(1)
    client.send("7")
    time.sleep(0.5)
    if trigger:
        lab.kill("host2")
    answer = client.read()
    say(answer, *[line for line in lab.ccr("events", "kv")[1].splitlines() if "hung" in line][-1:])
    return answer != "done" and f"the client got {answer} for its request"


main(scenario, hosts=4)
