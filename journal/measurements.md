# Raw measurements

Every run behind [docs/performance.md](../docs/performance.md), on 2027-01-08. Each series had a fresh virtual machine that ran nothing else.

## Wrong guesses and weaknesses

- Earlier trials had `mixed` passing at 40,000/s and `small`, with 100,000 keys, at 100,000/s. Neither held here.
- In series 2 the vCPUs waited 296 s for the host, and the cluster not under test idled on other cores and the same disk. Series 3
  (9 s of waiting, one cluster) saturated higher, 66,000/s against 54,000/s, but `mixed` still failed at 30,000/s with the
  generator's lag under 1 ms. So that miss is the servers'. Its cause was not profiled.
- The rates of `mixed` in series 2 were chosen too high to find either commit's passing rate.
- One second of warmup is short: the first run of a cluster is often the worst, and `small`'s cache hit rate was still rising.

## Series 1: peers, `a8770a3`

`scripts/measure/compare-peers.sh`. Each round ran all peer rows, then all certkv rows. No errors and no wrong answers.
Both systems of a row use the peer's best concurrency; certkv's own best was not searched.

| system, row | concurrency | operations per CPU-second | operations/s | p99 ms |
|---|--:|---|---|---|
| certkv mix | 1024 | 10901, 11079, 12478 | 60102, 70001, 74086 | 65, 57, 60 |
| etcd mix | 1024 | 2061, 3306, 3873 | 14895, 22923, 27352 | 299, 220, 159 |
| certkv get-1k | 256 | 32061, 27776, 28069 | 92714, 83987, 86334 | 7, 8, 8 |
| etcd get-1k | 256 | 1876, 1618, 1855 | 14146, 11910, 13956 | 66, 80, 68 |
| Garage get-1k | 256 | 3951, 3947, 3742 | 27552, 26822, 25828 | 53, 52, 53 |
| certkv put-1k | 1024 | 7980, 8232, 7832 | 31421, 31483, 31137 | 49, 51, 54 |
| etcd put-1k | 1024 | 4002, 4212, 3759 | 28010, 28578, 25429 | 104, 91, 109 |
| certkv get-64k | 1024 | 12775, 12685, 14192 | 78243, 77714, 86958 | 49, 55, 50 |
| etcd get-64k | 1024 | 4226, 4589, 4185 | 30568, 34198, 31349 | 90, 68, 77 |
| certkv put-64k | 256 | 1228, 969, 1300 | 6197, 5054, 6198 | 66, 89, 64 |
| SeaweedFS put-64k | 256 | 428, 448, 434 | 3222, 3372, 3230 | 180, 159, 166 |
| certkv get-4m | 48 | 390, 321, 410 | 2583, 2202, 2687 | 47, 55, 47 |
| SeaweedFS get-4m | 48 | 110, 103, 122 | 827, 750, 915 | 157, 172, 144 |
| MinIO get-4m | 48 | 169, 157, 174 | 1346, 1183, 1343 | 81, 78, 83 |
| certkv put-4m | 16 | 26.7, 25.2, 25.3 | 134, 103, 106 | 176, 198, 179 |
| SeaweedFS put-4m | 16 | 17.3, 19.5, 19.5 | 130, 146, 149 | 184, 173, 164 |
| MinIO put-4m | 48 | 76.1, 75.3, 68.8 | 219, 217, 182 | 459, 446, 471 |

## Series 2: `e017f0f` and `1b45262`

`measure.py mixed small`. Lists are in run order. A get p99 of 15008 ms means that over 1% of the requests were never sent.
`tenth` is the current commit with 300,000 keys. A timeout of the whole command cut the last round of `small`.

| cluster, offered rate | passed | correct/s | per CPU-second | get p99 ms | put p99 ms | lag p99 ms |
|---|--:|---|---|---|---|---|
| mixed baseline 10000 | 0 | 9961, 10024, 10007 | 1625, 1680, 1628 | 19.3, 14.6, 12.1 | 23, 21, 16 | 0.5, 2.3, 0.9 |
| mixed baseline 20000 | 0 | 19942, 19951, 20020 | 3086, 3088, 3029 | 43, 48, 37 | 53, 53, 47 | 0.5, 2.8, 0.8 |
| mixed baseline 60000 | 0 | 34797, 28044, 31091 | 5317, 4429, 4811 | 15008 | 15008 | 2458, 3179, 2834 |
| mixed current 30000 | 0 | 29967, 30084, 29885 | 5638, 4745, 5663 | 16.2, 70.7, 10.6 | 50, 118, 34 | 0.6, 4.0, 1.3 |
| mixed current 40000 | 0 | 40217, 40036, 39519 | 6138, 6219, 6253 | 29, 52, 81 | 75, 89, 84 | 1.8, 3.3, 7.8 |
| mixed current 50000 | 0 | 50137, 44298, 50437 | 7333, 6531, 7208 | 29, 627, 58 | 73, 660, 95 | 0.9, 582, 7.9 |
| mixed current 80000 | 0 | 53932, 47012, 58344 | 7308, 6888, 8095 | 15008 | 15008 | 1843, 2458, 1663 |
| small baseline 15000 | 3 | 14924, 14934, 14936 | 2442, 2383, 2401 | 8.8, 9.8, 8.5 | 11, 15, 12 | 0.6, 0.6, 0.5 |
| small baseline 30000 | 0 | 30351, 30148, 30008 | 4899, 4661, 4661 | 184, 15.8, 16.4 | 205, 23, 23 | 126, 0.5, 0.6 |
| small baseline 100000 | 0 | 56385, 47466, 57463 | 8585, 7365, 8644 | 15008 | 15008 | 2556, 2998, 2540 |
| small current 40000 | 2 | 40096, 40145 | 8940, 8106 | 5.9, 5.5 | 29, 29 | 0.7, 0.6 |
| small current 60000 | 2 | 59864, 60088 | 11343, 10802 | 8.4, 8.6 | 30, 31 | 0.8, 0.9 |
| small current 90000 | 0 | 89595, 89884 | 12354, 13676 | 68, 17.3 | 82, 38 | 31, 2.0 |
| small current 150000 | 0 | 128567, 113416 | 17534, 15935 | 987, 15008 | 1004, 15008 | 975, 1466 |
| small tenth 60000 | 1 | 60138, 59859 | 13476, 14662 | 11.6, 7.4 | 35, 33 | 1.1, 1.1 |

## Series 3: `d065b61`

`measure.py stress peak index-group operations uniform`. `p99` is small get, small put and list in ms; `cpu` (µs per operation) and
`rss` (GiB) are gateway, control and storage. Fault lines give the p99 of each second; the signal comes after the third.
CPU beside a flood includes the flood's work.

```
no-fault 21000 fail 21014/s 4722/cpu-s p99=10.9/40.4/9.4 lag=0.6 cpu=102/48/61 rss=1.6/1.4/1.0 hit=94% absent=3.4%
no-fault 30000 fail 30096/s 5540/cpu-s p99=13.0/40.7/12.8 lag=0.8 cpu=86/36/58 rss=1.6/1.5/1.0 hit=94% absent=3.7%
no-fault 40000 fail 39949/s 6544/cpu-s p99=81.4/106.5/75.3 lag=38.9 cpu=76/27/50 rss=1.6/1.6/1.0 hit=94% absent=3.9%
no-fault 21000 PASS 21180/s 5213/cpu-s p99=4.9/29.6/5.0 lag=0.5 cpu=96/40/56 rss=1.6/1.6/1.1 hit=94% absent=4.2%
no-fault 30000 fail 30049/s 5611/cpu-s p99=21.1/49.2/20.6 lag=0.7 cpu=89/34/55 rss=1.6/1.6/1.1 hit=92% absent=4.5%
no-fault 40000 fail 39441/s 6066/cpu-s p99=60.4/95.2/45.3 lag=1.1 cpu=76/39/50 rss=1.6/1.7/1.1 hit=91% absent=4.8%
SIGKILL storage-1 21000 errors=0 get_p99=4,9,6,10,10,7,10 write_p99=29,31,29,29,38,30,32 max=45
SIGSTOP storage-2 21000 errors=0 get_p99=17,16,6,10,4,5,10 write_p99=42,36,30,114,29,29,31 max=136
SIGKILL control-0 21000 errors=0 get_p99=5,5,5,410,4,6,5 write_p99=29,29,32,438,29,29,29 max=483
SIGKILL control-1 21000 errors=0 get_p99=14,7,6,408,4,4,5 write_p99=31,30,33,399,28,29,29 max=504
no-flood 7500 PASS 7453/s 1749/cpu-s p99=2.1/20.2/2.3 lag=0.4 cpu=285/198/89 rss=1.6/1.8/0.6
beside-flood-small 7500 fail 7474/s p99=9.7/31.5/8.6 lag=0.5 cpu=402/173/96 rss=1.6/1.9/0.6 (flood: 66415/s)
beside-flood-25m-get 7500 fail 7462/s p99=230.4/245.8/187.4 lag=0.6 cpu=676/78/174 rss=2.0/1.9/1.0 (flood: 330/s)
beside-flood-25m-put 7500 fail 7478/s p99=95.7/186.4/76.8 lag=0.6 cpu=427/76/475 rss=2.0/1.9/1.3 (flood: 26/s)
overload 60000 fail 65144/s 8915/cpu-s p99=929.8/794.6/503.8 lag=426.0 cpu=63/15/34 rss=1.8/2.0/1.5
overload 120000 fail 66304/s 9055/cpu-s lag=2572.3 cpu=61/14/35 rss=1.8/2.1/1.7 not_sent=190534
peak 160000 PASS 160177/s 11274/cpu-s p99=9.8/32.5/8.4 lag=1.8 cpu=54/19/16 rss=1.3/2.1/0.4 hit=70% absent=3.8%
peak 240000 fail 240243/s 15555/cpu-s p99=20.4/44.0/16.8 lag=1.9 cpu=42/12/10 rss=1.4/2.5/0.4 hit=82% absent=4.8%
peak 320000 fail 308372/s 18630/cpu-s p99=227.3/254.0/226.3 lag=216.1 cpu=36/10/7 rss=1.6/3.0/0.4 hit=88% absent=5.9%
hot-key 201000 fail 212749/s 23771/cpu-s p99=74.8/82.4/0.0 lag=69.1 cpu=32/5/5 hit=97%
hot-key 201000 PASS 201125/s 22615/cpu-s p99=6.3/24.1/0.0 lag=1.7 cpu=33/6/5 hit=97%
hot-key 201000 PASS 200758/s 23031/cpu-s p99=5.5/23.6/0.0 lag=1.7 cpu=32/5/6 hit=97%
one-group 30000 PASS 30108/s 5374/cpu-s p99=0.0/39.2/0.0 lag=0.9 cpu=98/42/47 rss=0.7/1.0/0.3
one-group 50000 PASS 49902/s 5885/cpu-s p99=0.0/46.3/0.0 lag=1.6 cpu=90/42/38 rss=1.0/1.5/0.4
one-group 80000 fail 82138/s 6187/cpu-s p99=0.0/151.6/0.0 lag=94.2 cpu=90/42/30 rss=1.4/1.7/0.6
uniform-1024 120000 fail 113536/s 16437/cpu-s cpu=47/3/11 rss=0.4/1.4/0.5 hit=16%
uniform-65536 40000 fail 28872/s 3899/cpu-s cpu=159/6/91 rss=0.5/1.5/0.9 hit=8% not_sent=29466
uniform-4194304 1500 fail 671/s 108/cpu-s cpu=5248/324/3686 rss=0.4/1.5/1.2 hit=1% not_sent=3370
put 140us 27197/s; put-if-match 152us 27821/s; put-if-absent 144us 28551/s; put-duplicate 135us 28860/s; put-ttl 207us 25844/s
get 34us 69169/s; head 33us 67044/s; range 29us 78527/s; list-100 228us 14334/s; list-1000 1135us 2964/s; delete 72us 36686/s
```

## Series 4: two peer rows again, `6184ab9`

The vCPUs waited at most 1 s for the host in the first round, and 55 to 103 s in each run of the other two. No errors and no wrong answers.
The 1 KiB put's ratio fell from 1.99x to 1.4x. In the quiet round etcd was 25% above its series 1 median and certkv 15% below its own.
The followers' return to applying every tick may explain certkv's part; that was not tested.

| system, row | operations per CPU-second | operations/s | p99 ms |
|---|---|---|---|
| certkv mix | 13753, 7331, 6542 | 92135, 39232, 29890 | 50, 93, 105 |
| etcd mix | 2735, 2167, 2417 | 20338, 14037, 14318 | 215, 216, 201 |
| certkv put-1k | 6792, 3274, 3220 | 30456, 16575, 14375 | 53, 108, 142 |
| etcd put-1k | 5008, 2304, 2549 | 36029, 14565, 15530 | 69, 166, 152 |
