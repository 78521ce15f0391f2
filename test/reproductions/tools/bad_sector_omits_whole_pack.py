"""K14: one unreadable byte in a pack must cost a restore only the value that contains it.

The bucket is an in-memory S3 server on loopback. It answers 500 to each GET whose range includes one byte of the first value.
CERTKV_OMIT_TRIGGER=1 flips a bit of that byte in place of the error. The argument is the number of restores.
"""
import hashlib
import http.server
import os
import subprocess
import sys
import urllib.parse

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, make_values, map_parallel, require_setup, run_scenario, start_thread

OMITS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
BUCKET_PORT = BASE_PORT + CLUSTER_PORT_COUNT - 1
objects, unreadable_offsets = {}, {}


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
            contents = "".join(f"<Contents><Key>{key}</Key><Size>{len(body)}</Size></Contents>"
                               for key, body in sorted(objects.items()) if key.startswith(query["prefix"][0]))
            return self.send_reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>".encode())
        if name not in objects:
            return self.send_failure(404, "NoSuchKey")
        if "Range" not in self.headers:
            return self.send_reply(200, objects[name])
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if first <= unreadable_offsets.get(name, -1) <= last:
            return self.send_failure(500, "InternalError")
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
        values = make_values("key", 1000)
        cluster.client.load_values(values)
        run_command(cluster, "backup", "create", repository)
        damaged_value = values.pop("key-00000").encode()
        (name,) = [name for name, body in objects.items() if damaged_value in body]
        offset = objects[name].index(damaged_value)
        if OMITS_TRIGGER:
            objects[name] = objects[name][:offset] + bytes([damaged_value[0] ^ 1]) + objects[name][offset + 1:]
        else:
            unreadable_offsets[name] = offset
        statuses = map_parallel(lambda key: cluster.client.send_key_request("DELETE", key).status, ["key-00000", *values])
        require_setup(set(statuses) == {204}, "a delete failed")
        for _ in range(int(sys.argv[1]) if sys.argv[1:] else 2):
            restore = run_command(cluster, "restore", repository, check=False)
            print(restore.stderr)
        read_counts = cluster.client.count_reads(values)
        assert_behavior(read_counts == {"correct": len(values)}, f"reads={read_counts}; expected {len(values)} correct: {restore.stderr}")
        return f"reads={read_counts}"


run_scenario(check_repository)
