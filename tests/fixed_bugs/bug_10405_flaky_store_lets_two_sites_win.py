"""K11, R6, R11: a store that was caught letting two writers win is refused, and only one site wins a
take-over.

Trigger: the store looks at If-None-Match as a write begins, and only some of its writes are slow enough to
overlap. An archiver catches it, and is restarted. Then two sites take over at once. The control's store is
atomic."""
import itertools
import threading
import time
from urllib.parse import parse_qs, unquote, urlparse
from xml.sax.saxutils import escape

from archive_lib import archiver, is_well, relay, second_site, tail
from lab import BIN, Kv, main, say, until


def store(is_atomic, slow):
    """A small S3 in memory. A write whose key `slow` picks waits between its check and its commit."""
    objects, lock = {}, threading.Lock()

    def serve(method, path, body):
        url = urlparse(path)
        key, query = unquote(url.path).partition("/vault")[2].lstrip("/"), {
            k: v[0] for k, v in parse_qs(url.query).items()
        }
        if method == "PUT":
            was_free = key not in objects
            was_free and slow(key)
            with lock:
                if not was_free or (is_atomic and key in objects):
                    return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
                objects[key] = body
            return 200, b""
        if method == "DELETE":
            return objects.pop(key, None) and None or (204, b"")
        if key:
            return (200, objects[key]) if key in objects else (404, b"<Error><Code>NoSuchKey</Code></Error>")
        rows = [
            f"<Contents><Key>{escape(name)}</Key><Size>{len(data)}</Size></Contents>"
            for name, data in sorted(dict(objects).items())
            if name.startswith(query.get("prefix", "")) and name > query.get("start-after", "")
        ]
        return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()

    return relay(8001, serve).split("=", 1)[1]


def scenario(lab, trigger):
    mode, turns = ["probes"], itertools.count()

    def slow(key):
        if f"/{mode[0]}/" in key and "/claims/" not in key:
            time.sleep(0.2 if mode[0] == "probes" else 3 + 4 * next(turns))

    lab.env.update(
        AWS_ENDPOINT_URL=store(not trigger, slow), AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b"
    )
    west, url = second_site(lab, 5), "s3://vault/ccr"
    lab.create(memory="64MiB")
    Kv()("INCR", "n")
    first = archiver(lab, url)
    until(lambda: first.poll() is not None or is_well(lab), 10)
    say("the first archiver:", first.poll(), tail(lab))
    first.kill()
    mode[0] = "nothing"
    second = archiver(lab, url)
    if not until(lambda: is_well(lab), 15):
        return say("the store is still refused:", tail(lab))
    assert (
        lab.ccr("archive", "kv", "--to", url, "--hand-over")[0] == 0
        and lab.ccr("delete", "kv", "--yes")[0] == 0
    )
    second.wait(10)
    mode[0], sites = "log", {9001: lab, 9002: west}
    creates = [
        site.spawn(
            [BIN / "ccr", "create", "kv", "--port", port, "--from", f"{url}/kv", "--take-over"], "create"
        )
        for port, site in sites.items()
    ]
    codes = [create.wait(60) for create in creates]
    say(codes, [tail(site, "create") for site in sites.values()])
    if codes == [0, 0]:
        return (
            "both sites won the take-over, and answered one INCR each with"
            f" {[Kv(port)('INCR', 'n') for port in sites]}"
        )


main(scenario, hosts=5)
