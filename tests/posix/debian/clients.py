"""A client of each server's protocol.

A client keeps one connection. It yields after each exchange, and asserts that nothing was lost or repeated.
"""

import http.client
import itertools
import json
import socket
import ssl
import time
from functools import partial

from harness.local_cluster import GATEWAYS

CLIENTS = 4
SAVED_KEYS = 100_000
server_ip = GATEWAYS[0]  # or the workload's own address


def connect(port, context=None):
    link = socket.create_connection((server_ip, port), 60)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link = context.wrap_socket(link, server_hostname="localhost") if context else link
    return link, link.makefile("rb")


def connect_by_tls(port, folder):
    return connect(port, ssl.create_default_context(cafile=folder / "cert.pem"))


def count_lines(port, _me, _folder):
    link, replies = connect(port)
    for count in itertools.count(1):
        link.sendall(b"\n")
        assert int(replies.readline()) == count
        yield


def use_redis(port, me, _folder, open_link=connect):
    link, replies = open_link(port)

    def ask(*words):
        sized = "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)
        link.sendall(f"*{len(words)}\r\n{sized}".encode())
        return int(replies.readline().removeprefix(b":"))

    by_script = "EVAL", "pcall(error, 'x') return redis.call('incr', KEYS[1])", 1, 0
    for count in itertools.count(1):
        assert ask(*(("INCR", me) if me else by_script)) == count
        if count % 500 == 0:  # another thread frees it
            assert ask("SADD", f"s{me}", *(f"m{index}" for index in range(200))) == 200
            assert ask("UNLINK", f"s{me}") == 1
        yield


def tunnel(port):
    link, replies = connect(port)
    link.sendall(b"CONNECT localhost:%d HTTP/1.0\r\n\r\n" % port_of_counterparty(port))
    assert b" 200 " in replies.readline()
    while replies.readline() != b"\r\n":
        continue
    return link, replies


def use_memcached(port, me, _folder):
    link, replies = connect(port)
    link.sendall(b"set n%d 0 0 1\r\n0\r\n" % me)
    assert replies.readline() == b"STORED\r\n"
    for count in itertools.count(1):
        link.sendall(b"set k%d-%d 0 0 1 noreply\r\nx\r\nincr n%d 1\r\n" % (me, count, me))
        assert int(replies.readline()) == count
        yield


def use_mosquitto(port, me, folder):
    link, replies = connect_by_tls(port, folder)
    topic = b"\0\2t%d" % me

    def exchange(kind, body):
        link.sendall(bytes([kind, len(body)]) + body)
        return replies.read(replies.read(2)[1])

    assert exchange(0x10, b"\0\4MQTT\4\2\0\x3c" + topic) == b"\0\0"  # CONNECT
    assert exchange(0x82, b"\0\1" + topic + b"\0") == b"\0\1\0"  # SUBSCRIBE
    for count in itertools.count(1):
        assert exchange(0x30, topic + b"%d" % count) == topic + b"%d" % count
        yield


class FixSession:
    def __init__(self, link, replies, me, first=1):
        """Without `first`, the other side may begin with any sequence number."""
        self._link, self._replies, self._me = link, replies, me
        self._sent, self._received = itertools.count(1), first and itertools.count(first)

    def send(self, kind, fields):
        stamp = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
        body = f"35={kind}|34={next(self._sent)}|49=C{self._me}|52={stamp}|56=S|{fields}|"
        body = body.replace("NOW", stamp)
        text = f"8=FIX.4.2|9={len(body)}|{body}".replace("|", "\1").encode()
        self._link.sendall(text + b"10=%03d\1" % (sum(text) % 256))

    def receive(self, number=None):
        assert self._replies.read(12) == b"8=FIX.4.2\x019="
        length = 0
        while (digit := self._replies.read(1)) != b"\1":
            length = 10 * length + int(digit)
        fields = self._replies.read(length + 7).decode().split("\1")[:-1]
        message = dict(field.split("=", 1) for field in fields)
        self._received = self._received or itertools.count(int(message["34"]))
        assert int(message["34"]) == (number or next(self._received)), message
        return message


def port_of_counterparty(port, me=0):
    return port + 1 + me


def accept_fix(port, me, _folder):
    """The guest dials. It is let in only once, so that connection must last."""
    with socket.create_server(("127.0.0.1", port_of_counterparty(port, me))) as listener:
        listener.settimeout(60)
        link = listener.accept()[0]
    link.settimeout(60)
    session = FixSession(link, link.makefile("rb"), me, None)  # a refused dial has used one up
    assert session.receive()["35"] == "A"
    session.send("A", "98=0|108=300")
    for count in itertools.count(1):
        session.send("1", f"112=t{count}")
        assert session.receive()["112"] == f"t{count}"
        yield


def use_fix(matches, port, me, _folder):
    session = FixSession(*connect(port), me)
    send, receive = session.send, session.receive

    def order(name, side, more=""):
        send("D", f"11={name}|21=1|38=1|40=2|44=10|54={side}|55=X{me}|60=NOW{more}")
        return receive()["39"]

    send("A", "98=0|108=30")
    assert receive()["35"] == "A"
    for count in itertools.count(1):
        assert order(f"b{count}", 1) == ("0" if matches else "2")
        if matches:
            assert order(f"s{count}", 2) == "0"
            assert {receive()["11"], receive()["11"]} == {f"b{count}", f"s{count}"}
        if count % 100 == 0:
            send("2", "7=2|16=2")  # a resend, from its files
            assert receive(2)["11"] == "b1"
            assert not matches or order("bad", 1, "|59=3") == "8"  # refused by an exception
        yield


def use_beanstalkd(port, me, _folder):
    """A reserved job belongs to its connection, and one always is."""
    link, replies = connect(port)

    def ask(command):
        link.sendall(f"{command}\r\n".encode())
        return replies.readline().decode().split()

    assert [ask(f"use t{me}")[0], ask(f"watch t{me}")[0]] == ["USING", "WATCHING"]
    for count in itertools.count(1):
        verdict, job = ask(f"put 0 0 600 9\r\n{count:09}")
        assert verdict == "INSERTED" and ask("reserve") == ["RESERVED", job, "9"]
        assert int(replies.readline()) == count
        yield
        assert ask(f"delete {job}") == ["DELETED"] and ask("peek-ready") == ["NOT_FOUND"]


def use_irc(port, me, _folder):
    """This one has two connections, which meet in a channel."""

    def join(nick):
        link, lines = connect(port)
        link.sendall(f"NICK {nick}\r\nUSER {nick} 0 * :{nick}\r\n".encode())
        next(line for line in lines if b" 376 " in line)
        link.sendall(b"JOIN #c%d\r\n" % me)
        next(line for line in lines if b" 366 " in line)
        return link, lines

    speaker, lines = join(f"a{me}")[0], join(f"b{me}")[1]
    for count in itertools.count(1):
        speaker.sendall(message := b"PRIVMSG #c%d :%d\r\n" % (me, count))
        assert lines.readline().endswith(b" " + message)
        yield


def ask_http(link, method, path, body=b""):
    head = f"{method} {path} HTTP/1.1\r\nHost: ccr\r\nContent-Length: {len(body)}\r\n\r\n"
    link.sendall(head.encode() + body)
    response = http.client.HTTPResponse(link, method=method)
    response.begin()
    return response.status, response.read()


def use_webdav(port, me, _folder):
    """A repeated PUT would get 204, and a repeated DELETE 404."""
    link, _ = connect(port)
    for count in itertools.count(1):
        path, body = f"/{me}-{count}", b"%09d" % count * (100_000 if count % 100 == 0 else 10)
        assert ask_http(link, "PUT", path, body)[0] == 201
        yield
        assert ask_http(link, "GET", path) == (200, body)
        assert ask_http(link, "DELETE", path)[0] == 204


def use_webdis(port, me, _folder):
    link, _ = connect(port)
    while ask_http(link, "GET", "/PING")[0] == 503:  # it has yet to reach Redis
        continue
    for count in itertools.count(1):
        assert json.loads(ask_http(link, "GET", f"/INCR/{me}")[1]) == {"INCR": count}
        yield


def use_redis_by_tls(port, me, folder):
    return use_redis(port, me, folder, lambda _: connect_by_tls(port, folder))


def ask_redis(link, replies, command):
    link.sendall(f"{command}\r\n".encode())
    line = replies.readline()
    return (replies.read(int(line[1:]) + 2) if line.startswith(b"$") else line).decode().strip()


def use_saving_redis(port, me, folder):
    """The last client keeps a child at work nearly all the time, and none may fail."""
    if me != CLIENTS - 1:
        yield from use_redis(port, me, folder)
    ask = partial(ask_redis, *connect(port))
    assert ask(f"EVAL \"for n = 1, {SAVED_KEYS} do redis.call('set', 'k' .. n, n) end return 0\" 0") == ":0"
    assert ask("CONFIG SET appendonly yes") == "+OK"
    jobs = itertools.cycle(["BGSAVE", "BGREWRITEAOF"])
    for count in itertools.count(1):
        assert ask("INCR k1") == f":{count + 1}"
        facts = set(ask("INFO persistence").split())
        assert {"rdb_last_bgsave_status:ok", "aof_last_bgrewrite_status:ok"} <= facts
        if {"rdb_bgsave_in_progress:0", "aof_rewrite_in_progress:0"} <= facts:
            answer = ask(next(jobs))
            assert answer.startswith("+Background") or "already in progress" in answer  # by its own rules
        yield
