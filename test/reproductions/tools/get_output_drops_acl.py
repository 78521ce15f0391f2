"""`certkv get -o FILE` must keep the access control list of FILE, which grants one user access and denies it to the file's group.

CERTKV_OMIT_TRIGGER=1 uses a file with mode 600 and no list.
"""
import os
import struct

from cluster import Cluster, assert_behavior, run_scenario

ACL_ATTRIBUTE = "system.posix_acl_access"
# (tag, permissions, id) of user::rw-, user:1234:rw-, group::---, mask::rw-, other::---
ACL_ENTRIES = [(1, 6, -1), (2, 6, 1234), (4, 0, -1), (16, 6, -1), (32, 0, -1)]


def check_scenario():
    with Cluster() as cluster:
        path = f"{cluster.directory}/output"
        cluster.client.load_value("key", "secret")
        cluster.write_file("output", "previous")
        os.chmod(path, 0o600)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            os.setxattr(path, ACL_ATTRIBUTE, struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES))
        expected = oct(os.stat(path).st_mode), os.listxattr(path)
        cluster.run_command("get", "key", "-o", path)
        actual = oct(os.stat(path).st_mode), os.listxattr(path)
        assert_behavior(actual == expected, f"mode and attributes are {actual}; expected {expected}")
        return f"mode and attributes are {actual}"


run_scenario(check_scenario)
