"""Faults during an operator's commands, at random moments of the time that each takes without one."""

import contextlib
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from judge import ROLES
from record import ETCD
from scenarios import LONGER_S, OUTLAST_S, WAYS, answer_to, connect, scenario

RESTORED_PORT = 9100
CREATE_GIVES_UP_S = 30  # on a workload that lost its primary before it had a witness


def where(lab, port=None):
    argument, serial, link = answer_to(connect(lab, port=port), b"where\n").decode().split()
    return argument, int(serial), link


def timed(action):
    start = time.time()
    action()
    return time.time() - start


def interrupt(lab, dice, whom, seconds, words, cue=lambda: None):
    """Runs the command, and hits the holder of a role, or all hosts, within `seconds` of the cue's return."""
    held = dict(zip(ROLES, lab.settle()))
    way = "without power" if whom == "all" else dice.choice(list(WAYS))
    gap = round(dice.uniform(0, seconds), 3)
    lab.mark.phase(f"{whom} {way} {gap} s into {words[0]}", **allowance(words[0], whom, held))
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(lab.ccr, *words)
        cue()
        sleep(gap)
        WAYS[way](lab, *(lab.hosts if whom == "all" else [held[whom]]))
        sleep(0.2 if whom == "all" else 2 * OUTLAST_S)
        lab.restore()
    done = outcome.result()
    lab.mark("command", words=list(map(str, words)), code=done.returncode, said=done.stdout + done.stderr)
    codes = (0, 1) if words[0] == "backup" else (0, 1, 3)  # 3: changed, but not protected
    lab.mark.expect("the command ends", done.returncode in codes, done.stderr)
    lab.settle()
    return done


def allowance(command, whom, held):
    if command == "backup" and whom != "all":  # which never pauses the guest
        return {"moves": [held[whom]]}
    return {"limit": LONGER_S, "moves": "*"}


def upgrade(lab, label):
    return ["upgrade", "w0", "--", lab.scratch / "chain", label]


def interrupt_upgrade(lab, dice, whom, seconds, new, **cue):
    old = where(lab)[0]
    done = interrupt(lab, dice, whom, seconds, upgrade(lab, new), **cue)
    runs = where(lab)[0]
    lab.mark("runs", argument=runs)
    allowed = (old, new) if done.returncode == 1 else (new,)
    lab.mark.expect("the old program or the new", runs in allowed, runs)
    denied = "was not upgraded" in done.stderr
    lab.mark.expect("the command says which", not denied or runs == old, done.stderr)


@scenario(*[(whom,) for whom in (*ROLES, "all")], noise=4096)
def lost_during_upgrade(lab, whom):
    dice = random.Random(f"{lab.options.seed} {whom}")
    sleep(2)
    lab.mark.phase("an upgrade", limit=LONGER_S, moves="*")
    seconds = timed(lambda: lab.must(*upgrade(lab, "second")))
    for number in range(6):
        interrupt_upgrade(lab, dice, whom, seconds, f"release{number}")


@scenario(*[(whom,) for whom in (*ROLES, "all")], noise=4096)
def lost_as_upgrade_is_recorded(lab, whom):
    dice = random.Random(f"{lab.options.seed} {whom}")
    words = f"timeout {lab.patience} etcdctl --endpoints {lab.url(ETCD[0])} watch --prefix /ccr/".split()
    for number, seconds in enumerate([0, 0, 0, 0.01, 0.03, 0.1]):
        new = f"release{number}"
        with subprocess.Popen(words, stdout=subprocess.PIPE) as watch:

            def cue(watch=watch, new=new):
                lab.mark.expect("an upgrade is recorded", any(new.encode() in line for line in watch.stdout))

            interrupt_upgrade(lab, dice, whom, seconds, new, cue=cue)
            watch.terminate()


@scenario(("primary",), ("all",), noise=4096)
def lost_during_resize(lab, whom):
    dice = random.Random(f"{lab.options.seed} {whom}")
    sleep(2)
    lab.mark.phase("a resize", limit=LONGER_S, moves="*")
    seconds = timed(lambda: lab.must("resize", "w0", "--memory=160MiB"))
    for number in range(6):
        interrupt(lab, dice, whom, seconds, ["resize", "w0", f"--memory={192 + 32 * number}MiB"])


def replies_by_serial(lab):
    lines = (lab.out / "clients.jsonl").read_text().split("\n")[:-1]
    texts = [each["text"].split() for each in map(json.loads, lines) if each["event"] == "got"]
    return {int(fields[0]): fields for fields in texts}


def check_backup(lab, path, told):
    """It must hold a state of the one history, no older than `told`, with the blocks as they were then."""
    lab.mark("another guest", name="restored")
    if not lab.must("create", "restored", f"--port={RESTORED_PORT}", "--from", path):
        return
    check_restored(lab, told)


def check_restored(lab, told):
    _, serial, link = where(lab, RESTORED_PORT)
    replies = replies_by_serial(lab)
    lab.mark.expect("a backup has all that was told", serial >= told, (serial, told))
    lab.mark.expect("a backup is of the one history", replies[serial][4] == link, (link, replies[serial]))
    left = {replies[number][5]: replies[number][8] for number in range(1, serial + 1)}
    with connect(lab, port=RESTORED_PORT) as connection, connection.makefile() as answers:
        connection.sendall(b"step 0 x\n" * 2000)
        wrong = []
        for _ in range(2000):
            fields = answers.readline().split()
            wrong += [fields] * (fields[7] != left.get(fields[5], "0"))
            left[fields[5]] = fields[8]
    lab.mark.expect("a backup's memory is intact", not wrong, wrong[:1])
    lab.must("delete", "restored", "--yes")


@scenario(*[(whom,) for whom in (*ROLES, "all")], noise=4096)
def lost_during_backup(lab, whom):
    dice, path = random.Random(f"{lab.options.seed} {whom}"), lab.scratch / "w0.ccr"
    sleep(2)
    told = where(lab)[1]
    seconds = timed(lambda: lab.must("backup", "w0", path))
    for _ in range(5):
        before, latest = path.read_bytes(), where(lab)[1]
        if interrupt(lab, dice, whom, seconds, ["backup", "w0", path]).returncode == 0:
            told = latest
        else:
            lab.mark.expect("a failed backup leaves the last one", path.read_bytes() == before)
        check_backup(lab, path, told)


def first_answer(lab, outcome):
    """What the restored workload says to a client that keeps trying while the command runs."""
    while not outcome.done():
        with contextlib.suppress(OSError):
            connection = connect(lab, port=RESTORED_PORT)
            connection.settimeout(1)
            if answer := answer_to(connection, b"where\n"):
                return answer.decode()
        sleep(0.01)
    return None


@scenario(*[(whom,) for whom in (*ROLES, "all")], noise=4096, instrumented=True)
def lost_during_restore(lab, whom):
    """A backup goes into another program, on w0's hosts. No client may meet the old one."""
    dice, path = random.Random(f"{lab.options.seed} {whom}"), lab.scratch / "w0.ccr"
    lab.mark("another guest", name="restored")
    sleep(2)
    told = where(lab)[1]
    lab.must("backup", "w0", path)

    def restore(hosts, *program, extra_s=0):
        places = [f"--{role}={host}" for role, host in zip(ROLES, hosts)]
        flags = [f"--port={RESTORED_PORT}", "--memory=160MiB", "--from", path, *places]
        return lab.ccr("create", "restored", *flags, "--", *program, extra_s=extra_s)

    refused = restore(lab.settle(), "ccr-kv")
    lab.mark.expect("a refused state makes nothing", refused.returncode == 1 and len(lab.status()) == 1)
    seconds = timed(lambda: restore(lab.await_protected(), lab.scratch / "chain", "new"))
    check_restored(lab, told)
    for _ in range(4):
        hosts, gap = lab.settle(), round(dice.uniform(0.3, 1) * seconds, 3)
        way = "without power" if whom == "all" else dice.choice(list(WAYS))
        lab.mark.phase(f"{whom} {way} {gap} s into a restore", limit=LONGER_S, moves="*")
        with ThreadPoolExecutor() as pool:
            outcome = pool.submit(restore, hosts, lab.scratch / "chain", "new", extra_s=CREATE_GIVES_UP_S)
            heard = pool.submit(first_answer, lab, outcome)
            sleep(gap)
            WAYS[way](lab, *(lab.hosts if whom == "all" else [hosts[ROLES.index(whom)]]))
            sleep(OUTLAST_S)
            lab.restore()
        done, answer = outcome.result(), heard.result()
        said = done.stdout + done.stderr
        lab.mark("command", words=["create"], code=done.returncode, said=said, answer=answer)
        lab.mark.expect("the command ends", done.returncode in (0, 1), said)
        lab.mark.expect("no client meets the old program", not answer or answer.startswith("new "), answer)
        exists = any(each["name"] == "restored" for each in lab.status())
        lab.mark.expect("a workload that has answered is kept", exists or (done.returncode and not answer))
        if exists:
            lab.await_report(
                "what is kept works", lambda each: (each["name"], each["state"]) == ("restored", "protected")
            )
            lab.mark.expect("no client meets the old program", where(lab, RESTORED_PORT)[0] == "new")
            check_restored(lab, told)


def take_over(lab, gateway):
    words = ["nsenter", f"--net=/run/netns/{gateway}", *lab.command(gateway), "--take-over"]
    with lab.open_log(gateway) as log:
        return subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True)


def finish_take_over(lab, gateway, successor):
    lab.mark.expect("the old gateway exits", lab.processes[gateway].wait(lab.patience) == 0)
    lab.processes[gateway] = successor


@scenario(*[(role,) for role in ROLES])
def lost_during_handover(lab, role):
    """The handover comes from just before the fault to the end of the failover."""
    dice = random.Random(f"{lab.options.seed} {role}")
    for _ in range(8):
        host, way = lab.settle()[ROLES.index(role)], dice.choice(list(WAYS))
        gap = round(dice.choice([dice.uniform(-0.03, 0), dice.uniform(0, 0.4)]), 3)
        lab.mark.phase(f"{role} {way}, and a handover {gap} s later", moves=[host])
        if gap < 0:
            successor = take_over(lab, "g1")
            sleep(-gap)
            WAYS[way](lab, host)
        else:
            WAYS[way](lab, host)
            sleep(gap)
            successor = take_over(lab, "g1")
        finish_take_over(lab, "g1", successor)
        sleep(OUTLAST_S)
        lab.restore()
        sleep(0.5)
