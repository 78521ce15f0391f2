# The baseline

The baseline is `e017f0f` (tag `baseline`), the first commit with a working cluster. Method and hardware are in
[docs/performance.md](../docs/performance.md), and every run is in [measurements.md](measurements.md).

| workload | within the p99 limits | saturation, operations/s | saturation, per CPU-second |
|---|---|--:|--:|
| `mixed` | fails at 10,000/s, the lowest rate tried (get p99 12-19 ms) | 31,091 (28,044-34,797) | 4,811 (4,429-5,317) |
| `small` | passes at 15,000/s with 2,401 per CPU-second; fails at 30,000/s | 56,385 (47,466-57,463) | 8,585 (7,365-8,644) |

At saturation, `1b45262` does 1.5x the operations per CPU-second on `mixed` and 1.9x on `small`. Its score on `small` is 4.6x.
One cost rose: small put p99 on `small` is 30 ms at the passing rate, against 11-15 ms at the baseline's.
The baseline was not run against the peers.

```sh
git worktree add ../baseline baseline && make -C ../baseline build && make build
scripts/measure/compare-scores.py mixed:10000:38416 small:18221:70000 --binary bin/certkv --reference ../baseline/bin/certkv --work-directory "$(mktemp -d)"
```

[final-figures](final-figures.md) has a later comparison, with the script's present arguments. The current binary generates the load for both. The command takes about 10 minutes and needs 32 cores.
