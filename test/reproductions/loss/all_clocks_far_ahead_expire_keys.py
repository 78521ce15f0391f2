#!/usr/bin/env python3
"""Every node restarts with a clock that is a year ahead, and is corrected a minute later. The cluster then restarts
8 days ahead, as after real downtime, and the operator confirms that time.

Fails if a key with a TTL of one hour is lost before the confirmation or remains after it, if writes are blocked, or if
the status does not name the command.
"""
import datetime

from cluster import Cluster, assert_behavior, make_values, run_scenario, wait_until

DAY_SECONDS = 86400


def restart_with_offset(cluster, offset_seconds):
    cluster.stop_nodes(*cluster.names)
    cluster.set_clock_offset(offset_seconds, *cluster.names)
    cluster.start_nodes(*cluster.names)
    cluster.client.assert_writable(f"with clocks that are {offset_seconds} s ahead")


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client, values = cluster.client, make_values("key", 50)
        client.load_values(values, expiration_ttl=3600)
        restart_with_offset(cluster, 365 * DAY_SECONDS)
        assert_behavior(not wait_until(lambda: client.get_key("key-00000").status == 404, 60), "a key expired without a confirmation")
        problems = cluster.get_status().get("problems", [])
        assert_behavior(any("confirm-time" in problem for problem in problems), f"the status has problems={problems}")
        cluster.set_clock_offset(0, *cluster.names)
        client.assert_readable(values, "after the correction of the clocks")

        restart_with_offset(cluster, 8 * DAY_SECONDS)
        assert_behavior(wait_until(lambda: cluster.get_status().get("needs_time_confirmation"), 20), "the status asks for no confirmation")
        now = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=8)
        cluster.run_command("group", "confirm-time", now.isoformat())
        client.assert_readable(dict.fromkeys(values), "after the confirmation")
        return "all 50 keys outlasted the wrong clocks, and expired at the confirmation"


if __name__ == "__main__":
    run_scenario(check_scenario)
