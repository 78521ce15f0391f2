"""One key is overwritten as fast as possible on small nodes. Fails if garbage makes a put fail, although 4% of the space is live."""
import collections
import os

from cluster import MIB, Cluster, assert_behavior, map_parallel, run_scenario


class SmallCluster(Cluster):
    def start_nodes(self, *names):
        for name in names:
            super().start_nodes(name, flags=("--capacity", "128MiB") if name[0] == "s" else ())


def check_scenario():
    with SmallCluster() as cluster:
        statuses = collections.Counter(map_parallel(lambda _: cluster.client.put_key("key", os.urandom(4 * MIB)).status, range(200), 16))
        assert_behavior(set(statuses) == {200}, f"overwrites by status={dict(statuses)}")
        return "every overwrite succeeded"


run_scenario(check_scenario)
