"""How each server is started."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import clients
from clients import CLIENTS, accept_fix, port_of_counterparty, tunnel, use_fix, use_redis
from harness.processes import run

FIX_SETTINGS = """[DEFAULT]
FileStorePath=store
StartTime=00:00:00
EndTime=00:00:00
BeginString=FIX.4.2
SenderCompID=S
DataDictionary=FIX42.xml
ScreenLogShowIncoming=N
ScreenLogShowOutgoing=N
ScreenLogShowEvents=N
"""
ACCEPTOR = "ConnectionType=acceptor\nSocketAcceptPort=5001\n"
INITIATOR = "ConnectionType=initiator\nHeartBtInt=300\nReconnectInterval=1\nSocketConnectHost=localhost\n"
HAPROXY = """listen redis
  bind :6379
  timeout connect 1m
  timeout client 1m
  timeout server 1m
  server one localhost:{backend}
"""
NUTCRACKER = """pool:
  listen: 0.0.0.0:6379
  redis: true
  servers:
   - localhost:{backend}:1
"""
STUNNEL = """foreground = yes
syslog = no
[redis]
accept = 6379
connect = localhost:{backend}
cert = cert.pem
key = key.pem
"""
WEBDIS = '{{"redis_port": {backend}, "http_port": 6379, "threads": 3, "pool_size": 2, "daemonize": false}}'
MOSQUITTO = "listener 8883\nallow_anonymous true\ncertfile cert.pem\nkeyfile key.pem\n"
NGIRCD = """[Global]
Name = irc.example
MotdPhrase = hello
[Limits]
MaxConnectionsIP = 0
MaxPenaltyTime = 0
PingTimeout = 3600
"""
NGINX = """daemon off;
master_process off;
pid /run/nginx.pid;
events {}
http {
  access_log off;
  keepalive_requests 1000000;
  client_body_temp_path /tmp/body;
  server { listen 80; root /var/lib; dav_methods PUT DELETE MKCOL MOVE; }
}
"""
COUNTER = """import asyncio
async def serve(reader, writer):
    count = 0
    while await reader.readline():
        writer.write(b"%d\\n" % (count := count + 1))
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 7000)).serve_forever()
asyncio.run(main())
"""
LIGHTTPD = """server.document-root = "/var/lib"
server.port = 80
server.max-keep-alive-requests = 65535
server.max-keep-alive-idle = 60
server.modules = ("mod_webdav")
webdav.activate = "enable"
"""


def fix_flags(folder, source, settings, of_session=lambda me: ""):
    sessions = "".join(f"[SESSION]\nTargetCompID=C{me}\n{of_session(me)}" for me in range(CLIENTS))
    (folder / "fix.cfg").write_text(FIX_SETTINGS + settings + sessions)
    return ["--file", folder / "fix.cfg", "--file", source / "spec/FIX42.xml"]


def acceptor_flags(folder, source, _port):
    return fix_flags(folder, source, ACCEPTOR)


def initiator_flags(folder, source, port):
    ports = [port_of_counterparty(port, me) for me in range(CLIENTS)]
    files = fix_flags(folder, source, INITIATOR, lambda me: f"SocketConnectPort={ports[me]}\n")
    return files + [f"--connect=localhost:{one}" for one in ports]


def settings_flags(folder, _source, _port, settings):
    file, certificate, key = files = [folder / name for name in ("settings", "cert.pem", "key.pem")]
    file.write_text(settings)
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost".split()
    run([*request, "-keyout", key, "-out", certificate])
    return [f"--file={one}" for one in files]


def proxy_flags(folder, source, port, settings):
    files = settings_flags(folder, source, port, settings.format(backend=port_of_counterparty(port)))
    return [*files, "--connect", f"localhost:{port_of_counterparty(port)}"]


def python_flags(folder, source, _port):
    (folder / "counter.py").write_text(COUNTER)
    return [f"--file={folder}/counter.py", f"--file={source}/Lib:/usr/local/lib/python3.11"]


@dataclass(frozen=True)
class Server:
    package: str
    program: str  # in the package's folder
    arguments: list
    inner_port: int
    client: Callable
    flags: Callable = lambda folder, source, port: []  # for `ccr create`
    dials_redis: bool = False  # a native one, as its first counterparty


def quickfix(example, client, flags):
    return Server("quickfix", f"examples/{example}", ["fix.cfg"], 5001, client, flags)


def proxy(package, program, arguments, settings, client=use_redis):
    flags = partial(proxy_flags, settings=settings)
    return Server(package, program, [*arguments, "settings"], 6379, client, flags, dials_redis=True)


def configured(package, program, arguments, settings, port, client):
    flags = partial(settings_flags, settings=settings)
    return Server(package, program, [*arguments, "/settings"], port, client, flags)


SERVERS = {
    "redis": Server("redis", "src/redis-server", [], 6379, clients.use_saving_redis),
    "memcached": Server("memcached", "memcached", [], 11211, clients.use_memcached),
    "mosquitto": configured("mosquitto", "src/mosquitto", ["-c"], MOSQUITTO, 8883, clients.use_mosquitto),
    "beanstalkd": Server("beanstalkd", "beanstalkd", ["-b", "/var/lib"], 11300, clients.use_beanstalkd),
    "ngircd": configured("ngircd", "src/ngircd/ngircd", ["-n", "-f"], NGIRCD, 6667, clients.use_irc),
    "lighttpd": configured(
        "lighttpd", "static/build/lighttpd", ["-D", "-f"], LIGHTTPD, 80, clients.use_webdav
    ),
    "nginx": configured(
        "nginx", "objs/nginx", ["-p", "/tmp", "-e", "stderr", "-c"], NGINX, 80, clients.use_webdav
    ),
    "python": Server("python3.11", "python", ["counter.py"], 7000, clients.count_lines, python_flags),
    "rust": Server("rust", "counter", [], 7000, clients.count_lines),
    "stunnel": proxy("stunnel4", "src/stunnel", [], STUNNEL, clients.use_redis_by_tls),
    "webdis": proxy("webdis", "webdis", [], WEBDIS, clients.use_webdis),
    "ordermatch": quickfix("ordermatch/.libs/ordermatch", partial(use_fix, True), acceptor_flags),
    "executor": quickfix("executor/C++/.libs/executor", partial(use_fix, False), acceptor_flags),
    "tradeclient": quickfix("tradeclient/.libs/tradeclient", accept_fix, initiator_flags),
    "haproxy": proxy("haproxy", "haproxy", ["-db", "-f"], HAPROXY),
    "nutcracker": proxy("nutcracker", "src/nutcracker", ["-o", "/dev/stderr", "-c"], NUTCRACKER),
    "tinyproxy": proxy(
        "tinyproxy", "src/tinyproxy", ["-d", "-c"], "Port 6379\n", partial(use_redis, open_link=tunnel)
    ),
}
