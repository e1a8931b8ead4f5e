"""An S3 server in memory, which can misbehave as real ones do. It checks no signatures."""

import hashlib
import http.server
import threading
import time
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape


class MockS3:
    """Has one bucket, `vault`. A test may change these fields while it runs."""

    def __init__(self, scope, monkeypatch):
        self.objects = {}
        self.sort = sorted  # gives keys in the order of a listing
        self.page_size = 1000
        self.checks_condition = "atomically"  # or "before the body", or "after the body"
        self.denies = lambda method, key, query: False
        self._lock = threading.Lock()
        server = scope.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler, False))
        server.store, server.request_queue_size, server.block_on_close = self, 128, False
        server.handle_error = lambda *_: None  # tests kill its clients
        server.server_bind()
        server.server_activate()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        scope.callback(server.shutdown)
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "archivist")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "not-a-secret")

    def put(self, key, read_body):
        exists = key in self.objects
        body = read_body()
        if self.checks_condition == "after the body":
            exists = key in self.objects
            time.sleep(0.3)  # its disk is slow
        with self._lock:
            if key in self.objects if self.checks_condition == "atomically" else exists:
                return refusal(412, "PreconditionFailed")
            self.objects[key] = body
        return 200, b""

    def list(self, query):
        prefix, objects = query["prefix"], dict(self.objects)
        keys = {key for key in objects if key.startswith(prefix) and key > query.get("start-after", "")}
        if "delimiter" in query:
            keys = {prefix + "".join(key.removeprefix(prefix).partition("/")[:2]) for key in keys}
        keys = self.sort(keys)
        if token := query.get("continuation-token"):
            keys = self.sort({token, *keys})
            keys = keys[keys.index(token) + 1:]
        page, text = keys[:self.page_size], ""
        for key in page:
            if key.endswith("/"):
                text += f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>"
            else:
                tag = hashlib.sha256(objects[key]).hexdigest()
                text += f"<Contents><Key>{escape(key)}</Key><ETag>{tag}</ETag></Contents>"
        if page != keys:
            text += "<IsTruncated>true</IsTruncated>"
            text += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
        return 200, f"<ListBucketResult>{text}</ListBucketResult>".encode()


def refusal(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def answer(self):
        store, url = self.server.store, urlsplit(self.path)
        key = unquote(url.path).removeprefix("/vault/")
        query = dict(parse_qsl(url.query, keep_blank_values=True))

        def read_body():
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))

        if store.denies(self.command, key, query):
            read_body()
            return refusal(403, "AccessDenied")
        if self.command == "PUT":
            return store.put(key, read_body)
        if self.command == "DELETE":
            store.objects.pop(key, None)
            return 200, b""
        if not key:
            return store.list(query)
        return refusal(404, "NoSuchKey") if (body := store.objects.get(key)) is None else (200, body)

    def do_GET(self):
        status, body = self.answer()
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass
