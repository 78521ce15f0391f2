#!/usr/bin/env python3
"""Moves halves of the prefixes that historycheck writes between index groups, until it is terminated. Prints each status."""

import random
import time

from gateway_client import call_admin, list_index_group_ids

MOVES_PER_LISTING = 20


def main():
    while True:
        group_ids = list_index_group_ids()
        names = [tenant["name"] for tenant in call_admin("GET", "/tenants")[1]["tenants"] if tenant["name"].startswith("history-")]
        for name in random.sample(names, min(len(names), MOVES_PER_LISTING)):
            status, tenant = call_admin("GET", "/tenants/" + name)
            if status != 200:
                continue
            # About 70 of a prefix's 120 keys are live, and the first hot keys are in the first prefix.
            prefix = f"p{random.randint(0, tenant.get('usage', tenant).get('key_count', 0) // 70):05d}/"
            start, end = random.choice(("08", "8g"))
            move = {"tenant": name, "start": prefix + start, "end": prefix + end, "group_id": random.choice(group_ids)}
            print(time.strftime("%T"), call_admin("POST", "/ranges/move", move)[0], flush=True)
            time.sleep(0.5)
        time.sleep(1)


if __name__ == "__main__":
    main()
