"""K5: `backup verify` must not report an intact backup as damaged if a prune runs between two pages of its listing of the packs.

The bucket is an in-memory S3 server on loopback, which ends the first page at PAGE_BOUNDARY. Pack names are random, so the script makes
up to 25 attempts. CERTKV_OMIT_TRIGGER=1 runs each prune before the verification.
"""
import hashlib
import http.server
import json
import os
import subprocess
import urllib.parse

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, make_values, require_setup, run_scenario, start_thread

OMITS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
BUCKET_PORT = BASE_PORT + CLUSTER_PORT_COUNT - 1
PAGE_BOUNDARY = "repository/packs/k"
objects, page_callbacks = {}, []


class BucketHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def send_reply(self, status, body=b"", **headers):
        self.send_response(status)
        headers = {"Content-Type": "application/xml", "Content-Length": len(body), "ETag": f'"{hashlib.md5(body).hexdigest()}"',
                   "Last-Modified": self.date_time_string(), **headers}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def send_failure(self, status, code):
        self.send_reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    def get_name(self):
        return urllib.parse.urlsplit(self.path).path.removeprefix("/bucket/")

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.get_name() in objects:
            return self.send_failure(412, "PreconditionFailed")
        objects[self.get_name()] = body
        self.send_reply(200)

    def do_DELETE(self):
        objects.pop(self.get_name(), None)
        self.send_reply(204)

    def do_GET(self):
        name, query = self.get_name(), urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query)
        if "list-type" in query:
            prefix, start = query["prefix"][0], query.get("continuation-token", [""])[0]
            if start and page_callbacks:
                page_callbacks.pop()()
            is_truncated = prefix == "repository/packs/" and not start
            contents = "".join(f"<Contents><Key>{key}</Key><Size>{len(body)}</Size></Contents>" for key, body in sorted(objects.items())
                               if key.startswith(prefix) and key >= start and (key < PAGE_BOUNDARY or not is_truncated))
            if is_truncated:
                contents += f"<NextContinuationToken>{PAGE_BOUNDARY}</NextContinuationToken>"
            return self.send_reply(200, f"<ListBucketResult><IsTruncated>{json.dumps(is_truncated)}</IsTruncated>{contents}</ListBucketResult>".encode())
        if name not in objects:
            return self.send_failure(404, "NoSuchKey")
        if "Range" not in self.headers:
            return self.send_reply(200, objects[name])
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        self.send_reply(206, objects[name][first:last + 1], **{"Content-Range": f"bytes {first}-{last}/{len(objects[name])}"})


def start_command(cluster, *arguments):
    environment = {name: value for name, value in os.environ.items() if not name.startswith("CERTKV_")}
    environment.update(CERTKV_ENDPOINTS=f"http://{cluster.get_address('g0')}", CERTKV_ADMIN_TOKEN=cluster.admin.token)
    return subprocess.Popen([cluster.binary, *map(str, arguments)], env=environment, stdin=subprocess.DEVNULL,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def wait_for_command(process):
    try:
        output, errors = process.communicate(timeout=120)
    finally:
        process.kill()
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors.strip().rpartition("\n")[2])


def run_command(cluster, *arguments, check=True):
    result = wait_for_command(start_command(cluster, *arguments))
    require_setup(result.returncode == 0 or not check, f"arguments={arguments} returncode={result.returncode}: {result.stderr}")
    return result


def check_repository():
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test-secret", AWS_SESSION_TOKEN="", AWS_REGION="us-east-1")
    repository = f"http://127.0.0.1:{BUCKET_PORT}/bucket/repository"
    with Cluster() as cluster, http.server.ThreadingHTTPServer(("127.0.0.1", BUCKET_PORT), BucketHandler) as server:
        start_thread(server.serve_forever)
        cluster.client.load_values(make_values("unchanged", 10))
        for attempt in range(25):
            cluster.client.load_values(make_values("changed", 30))
            run_command(cluster, "backup", "create", repository)
            cluster.client.load_values(make_values("changed", 30))
            run_command(cluster, "backup", "create", repository)
            page_callbacks.append(lambda: run_command(cluster, "backup", "prune", repository, "--keep", 1))
            if OMITS_TRIGGER:
                page_callbacks.pop()()
            verify = run_command(cluster, "backup", "verify", repository, check=False)
            require_setup(not page_callbacks, "the prune did not run")
            run_command(cluster, "backup", "verify", repository)
            assert_behavior("damaged" not in verify.stderr, f"attempt={attempt}: a second verification passes, but the first reported: {verify.stderr}")
            objects.clear()
        return "verify reported no damage"


run_scenario(check_repository)
