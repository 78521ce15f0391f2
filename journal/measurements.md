# Raw measurements

Every run behind [docs/performance.md](../docs/performance.md); its current figures are from series 16 on. Earlier series used scripts of their own commits. Each series had a fresh virtual machine that ran nothing else.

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

## Series 5: peers, `b2a5e5d`

Operations per CPU-second by round; each round ran the peers and then certkv. Rounds 4 to 6 were added for the three rows near their targets, after seeing rounds 1 to 3.
The vCPUs waited for the host 0.4, 155, 30, 34, 34 and 14 s in the peers' runs, and 0.3, 123, 38, 54, 4 and 29 s in certkv's. No errors and no wrong answers.
certkv's mix follows that wait closely: its two quiet runs gave 14,430 and 14,131, which is 3.8 to 3.9 times etcd's best run.

| row | certkv | peer |
|---|---|---|
| mix | 14430, 9516, 11412, 8559, 14131, 10341 | etcd 2396, 3428, 3685, 1425, 2485, 3522 |
| put-1k | 9779, 7739, 8632, 7028, 9086, 7096 | etcd 4921, 3493, 3919, 3866, 3354, 3462 |
| put-4m | 32.2, 24.8, 26.6, 31.9, 24.8, 23.6 | SeaweedFS 13.0, 17.1, 17.7, 9.7, 16.0, 16.5 |
| get-1k | 33426, 25385, 25712 | Garage 4406, 3610, 3821 |
| get-64k | 14803, 12017, 12851 | etcd 3993, 3984, 4367 |
| put-64k | 1464, 1134, 1224 | SeaweedFS 316, 512, 420 |
| get-4m | 412, 437, 403 | SeaweedFS 124, 116, 121 |

## Series 6: `e017f0f` and `b2a5e5d`

Three alternating rounds on a quiet machine, with a new cluster for each workload and round. A leftover directory cost the baseline its second round of `small`.
The current commit ran its first rate twice. Cells are achieved rate, operations per CPU-second and get p99 in ms; F fails a limit.

| | offered | round 1 | round 2 | round 3 |
|---|--:|---|---|---|
| baseline `mixed` | 10,000 | 1631, 9.1 | F 1599, 14.4 | 1663, 6.3 |
| | 20,000 | F 3008, 33.8 | F 3054, 34.6 | F 3077, 22.5 |
| | 60,000 | F 34258/s, 5107 | F 31850/s, 4879 | F 38884/s, 5836 |
| current `mixed` | 30,000 | 5815, 4.7; 6349, 4.0 | 6184, 4.0; 6358, 4.4 | 6313, 3.9; 5931, 4.3 |
| | 40,000 | 7391, 4.5 | 7365, 4.8 | 6642, 6.1 |
| | 50,000 | 7938, 9.0 | 7889, 8.1 | 7698, 7.8 |
| | 100,000 | F 76236/s, 10141 | F 66883/s, 9041 | F 74218/s, 9863 |
| baseline `small` | 15,000 | 2427, 7.9 | | 2480, 6.9 |
| | 30,000 | 4899, 8.8 | | 4944, 6.9 |
| | 100,000 | F 65214/s, 9744 | | F 67440/s, 10180 |
| current `small` | 60,000 | 10697, 6.3; 11342, 5.6 | 11789, 4.9; 11540, 5.3 | 10428, 6.5; 9919, 9.9 |
| | 90,000 | F 13573, 26.8 | F 13792, 18.9 | F 12425, 199 |
| | 110,000 | F 16383, 20.9 | F 15609, 38.4 | F 88922/s, 12804 |
| | 200,000 | F 132924/s, 18372 | F 127485/s, 17351 | F 105216/s, 14914 |

The baseline too did better than in series 2 (`small` passed at 30,000/s, and `mixed` at 10,000/s), so a part of the rise of `mixed` from 21,000/s to 50,000/s is the machine.

Floods in the same rounds, as the other tenants' get p99 / put p99 / get p99 of the median second, in ms:

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| none | 2.0 / 20.5 / 2.0 | 1.7 / 19.8 / 1.7 | 1.9 / 20.7 / 1.9 |
| small | 5.9 / 30.0 / 4.8 | 2.6 / 27.3 / 2.6 | 3.4 / 28.4 / 3.4 |
| 25 MiB gets | 95.7 / 106 / 5.8 | 24.8 / 48.6 / 5.4 | 5.3 / 23.9 / 4.2 |
| 25 MiB puts | 4.4 / 39.7 / 4.0 | 3.3 / 44.8 / 3.5 | 3.4 / 55.0 / 3.2 |

Beside 25 MiB gets, single stalls decide the p99. The guess, not tested, is the first fetches of those values, with their page faults and a garbage collection.

## Series 7: other scenarios, `b2a5e5d`, on a second machine

This machine had stalls of about 8 ms even at 7,500/s, for `2840615` as well, so its floods are not used. Other work ran on it until 12:18.
The last cluster of `large` shared its cores with another cluster.

```
== floods 12:12:50
no-flood get_p99=8.6 (1.0x) put_p99=26.6 (1.0x) median_second=8.4 lag=0.4
small get_p99=6.6 (0.8x) put_p99=34.6 (1.3x) median_second=5.2 lag=1.3 flood=34816/s
25m-get get_p99=61.4 (7.1x) put_p99=77.3 (2.9x) median_second=42.5 lag=0.9 flood=14/s
25m-put get_p99=6.7 (0.8x) put_p99=54.3 (2.0x) median_second=6.3 lag=1.5 flood=1/s
== control-faults 12:13:44
killed control-0 28000/s errors=0 led=510/522 other=31/59 other=44/43
killed control-1 28000/s errors=0 other=40/80 led=522/558 other=47/59
killed control-2 28000/s errors=0 other=53/69 other=59/96 led=495/586
== storage-faults 12:14:30
no-fault 28000/s errors=0 get_p99/p99.9/max=62.7/126.5/154.6 put_p99=70 hit=97% lag=23.6
slow 28000/s errors=0 get_p99/p99.9/max=5.8/10.9/16.9 put_p99=32 hit=96% lag=0.7
paused 28000/s errors=0 get_p99/p99.9/max=4.7/9.7/12.9 put_p99=30 hit=97% lag=0.5
no-fault 28000/s errors=0 get_p99/p99.9/max=8.1/12.4/15.4 put_p99=33 hit=96% lag=1.4
killed 28000/s errors=0 get_p99/p99.9/max=10.5/15.2/23.2 put_p99=46 hit=95% lag=2.9
== overload 12:15:34
saturation 200000 fail(7) 74942/s 12074/cpu-s p99=15007.7/15007.7/15007.7 lag=3211.3 cpu=46/18/18 rss=1.4/1.0/0.7 hit=98% not_sent=442685
overload 80000 fail(7) 80835/s 12244/cpu-s p99=15007.7/15007.7/15007.7 lag=26.2 cpu=47/16/18 rss=1.6/1.3/0.8 hit=96% status_503=10945 useful=202% get_p50=49 refusal_p50=88.1 refusal_p99=205.8
overload 149883 fail(7) 67638/s 10298/cpu-s p99=15007.7/15007.7/15007.7 lag=3424.3 cpu=58/16/23 rss=1.6/1.4/0.9 hit=93% not_sent=362791 status_503=112148 useful=90% get_p50=15008 refusal_p50=110.6 refusal_p99=284.7
== peak 12:16:10
peak 160000 fail(5) 149528/s 11965/cpu-s p99=380.9/407.6/374.8 lag=354.3 cpu=47/21/16 rss=1.2/2.2/0.4 hit=69%
peak 240000 fail(5) 152080/s 12820/cpu-s p99=15007.7/15007.7/15007.7 lag=2162.7 cpu=42/22/14 rss=1.3/2.8/0.4 hit=80% not_sent=280403
peak 320000 fail(5) 153756/s 12582/cpu-s p99=15007.7/15007.7/15007.7 lag=3031.0 cpu=44/20/15 rss=1.4/3.0/0.4 hit=86% not_sent=654516
hot-key 201000 fail(2) 206960/s 19330/cpu-s p99=71.7/92.2/0.0 lag=63.5 cpu=36/7/9 rss=1.5/3.2/0.4 hit=93%
hot-key 201000 fail(get_small) 201185/s 19596/cpu-s p99=14.0/36.6/0.0 lag=3.1 cpu=35/7/9 rss=1.5/3.2/0.4 hit=94%
hot-key 201000 PASS 200823/s 23270/cpu-s p99=4.7/23.0/0.0 lag=1.2 cpu=30/6/6 rss=1.5/3.2/0.4 hit=97%
== index-group 12:17:05
one-group 30000 PASS 30103/s 6889/cpu-s p99=0.0/33.5/0.0 lag=0.6 cpu=62/35/48 rss=0.5/1.0/0.3 hit=0%
one-group 50000 fail(put_small) 50130/s 6910/cpu-s p99=0.0/85.5/0.0 lag=0.8 cpu=53/50/42 rss=0.9/1.7/0.4 hit=0%
one-group 80000 fail(put_small) 82592/s 7905/cpu-s p99=0.0/233.5/0.0 lag=176.1 cpu=52/43/31 rss=1.4/2.3/0.7 hit=0%
== operations 12:17:26
put 117us 29884/s
get 40us 63750/s
head 33us 72378/s
range 32us 72961/s
list-100 250us 12300/s
list-1000 1000us 3890/s
put-if-match 157us 25698/s
put-if-absent 220us 21607/s
put-duplicate 179us 23336/s
put-ttl 229us 20780/s
delete 123us 30395/s
== floods 12:18:03
no-flood get_p99=11.0 (1.0x) put_p99=30.7 (1.0x) median_second=11.0 lag=2.0
small get_p99=11.8 (1.1x) put_p99=37.6 (1.2x) median_second=11.3 lag=2.3 flood=34851/s
25m-get get_p99=130.6 (11.9x) put_p99=161.8 (5.3x) median_second=9.2 lag=2.9 flood=14/s
25m-put get_p99=7.3 (0.7x) put_p99=53.5 (1.7x) median_second=7.4 lag=0.9 flood=1/s
== storage-faults 12:18:55
no-fault 28000/s errors=0 get_p99/p99.9/max=8.7/13.8/17.9 put_p99=33 hit=97% lag=1.2
slow 28000/s errors=0 get_p99/p99.9/max=8.5/12.6/20.6 put_p99=36 hit=97% lag=1.2
paused 28000/s errors=0 get_p99/p99.9/max=7.6/12.4/20.6 put_p99=33 hit=97% lag=0.6
no-fault 28000/s errors=0 get_p99/p99.9/max=5.1/10.2/14.3 put_p99=31 hit=96% lag=0.4
killed 28000/s errors=0 get_p99/p99.9/max=4.4/8.0/14.1 put_p99=30 hit=96% lag=0.4
== peak 12:20:00
peak 160000 fail(2) 160270/s 11337/cpu-s p99=20.2/39.9/15.3 lag=1.1 cpu=51/21/17 rss=1.3/2.3/0.4 hit=70%
peak 240000 fail(2) 240257/s 16130/cpu-s p99=23.6/48.1/21.4 lag=1.9 cpu=37/15/10 rss=1.4/2.9/0.4 hit=82%
peak 320000 fail(5) 302244/s 18855/cpu-s p99=294.9/321.5/292.9 lag=280.6 cpu=32/13/8 rss=1.5/3.7/0.4 hit=88%
hot-key 201000 fail(2) 221492/s 25976/cpu-s p99=124.4/133.1/0.0 lag=120.3 cpu=28/5/5 rss=1.5/3.8/0.4 hit=97%
hot-key 201000 PASS 201129/s 27742/cpu-s p99=9.7/25.5/0.0 lag=0.8 cpu=26/5/5 rss=1.6/3.9/0.4 hit=98%
hot-key 201000 fail(get_small) 201134/s 24529/cpu-s p99=10.8/25.2/0.0 lag=1.0 cpu=29/6/6 rss=1.6/4.0/0.4 hit=97%
== floods 12:20:46
no-flood get_p99=5.0 (1.0x) put_p99=20.7 (1.0x) median_second=1.3 lag=0.3
small get_p99=8.2 (1.6x) put_p99=31.2 (1.5x) median_second=7.8 lag=0.3 flood=34826/s
25m-get get_p99=52.5 (10.5x) put_p99=56.8 (2.7x) median_second=7.1 lag=0.3 flood=14/s
25m-put get_p99=3.6 (0.7x) put_p99=39.4 (1.9x) median_second=3.6 lag=0.3 flood=1/s
== storage-faults 12:21:36
no-fault 28000/s errors=0 get_p99/p99.9/max=7.8/31.6/42.8 put_p99=31 hit=97% lag=0.5
slow 28000/s errors=0 get_p99/p99.9/max=5.7/10.2/13.0 put_p99=30 hit=96% lag=0.4
paused 28000/s errors=0 get_p99/p99.9/max=10.2/45.6/72.2 put_p99=35 hit=97% lag=0.6
no-fault 28000/s errors=0 get_p99/p99.9/max=6.4/10.2/16.0 put_p99=30 hit=96% lag=0.4
killed 28000/s errors=0 get_p99/p99.9/max=4.7/9.0/18.9 put_p99=29 hit=95% lag=0.4
== control-faults 12:22:39
killed control-0 28000/s errors=0 led=507/580 other=25/68 other=22/53
killed control-1 28000/s errors=0 other=37/62 led=525/544 other=27/45
killed control-2 28000/s errors=0 other=28/64 other=22/47 led=552/594
== other-floods 12:23:24
no-flood get_p99=6.9 (1.0x) put_p99=23.2 (1.0x) median_second=6.8 lag=0.3
1k-get get_p99=6.6 (1.0x) put_p99=20.4 (0.9x) median_second=6.6 lag=0.3 flood=60000/s
1k-put get_p99=4.6 (0.7x) put_p99=27.5 (1.2x) median_second=4.4 lag=0.3 flood=4616/s
1m-get get_p99=1.2 (0.2x) put_p99=19.1 (0.8x) median_second=1.3 lag=0.3 flood=1875/s
256k-put get_p99=1.9 (0.3x) put_p99=20.5 (0.9x) median_second=1.9 lag=0.3 flood=234/s
list get_p99=1.2 (0.2x) put_p99=19.6 (0.8x) median_second=1.2 lag=0.3 flood=240/s
== https 12:24:25
http-get 60000 PASS 60202/s 33695/cpu-s p99=2.9/0.0/0.0 lag=0.4 cpu=23/6/0 rss=0.3/0.6/0.2 hit=100%
http-get 300000 fail(get_small) 267538/s 55315/cpu-s p99=397.3/0.0/0.0 lag=393.2 cpu=16/2/0 rss=0.3/0.7/0.2 hit=100%
http-put 20000 PASS 20001/s 8475/cpu-s p99=0.0/34.0/0.0 lag=0.4 cpu=36/49/33 rss=0.4/1.1/0.3 hit=0%
https-get 60000 PASS 59980/s 21345/cpu-s p99=6.8/0.0/0.0 lag=0.5 cpu=33/6/8 rss=0.3/1.2/0.3 hit=90%
https-get 300000 fail(get_small) 235011/s 45781/cpu-s p99=15007.7/0.0/0.0 lag=1351.7 cpu=19/2/1 rss=0.4/1.3/0.3 hit=99% not_sent=108187
https-put 20000 PASS 20056/s 5440/cpu-s p99=0.0/45.1/0.0 lag=0.4 cpu=54/85/45 rss=0.4/1.7/0.3 hit=0%
== large 12:24:58
large 4000 fail(delete) 4009/s 1243/cpu-s p99=5.6/29.7/7.1 lag=0.3 cpu=445/233/127 rss=1.5/0.5/2.0 hit=99%
large 8000 fail(get_absent) 8049/s 2093/cpu-s p99=9.9/30.2/7.4 lag=0.3 cpu=253/133/92 rss=1.7/0.6/2.0 hit=98%
large 12000 PASS 12039/s 2617/cpu-s p99=4.2/24.4/3.7 lag=0.3 cpu=198/96/89 rss=1.8/0.6/2.1 hit=98%
large 16000 fail(get_absent) 16089/s 3591/cpu-s p99=9.6/46.8/8.8 lag=0.4 cpu=142/48/88 rss=1.9/0.6/2.2 hit=98%
large 24000 fail(5) 23992/s 4455/cpu-s p99=34.6/74.8/36.1 lag=4.3 cpu=112/41/71 rss=1.8/0.7/2.3 hit=97%
large share_delays=0
== peak 12:54:12
peak 160000 fail(2) 160180/s 11077/cpu-s p99=20.6/41.0/16.9 lag=1.3 cpu=51/22/17 rss=1.3/2.4/0.4 hit=70%
peak 240000 fail(2) 240325/s 15410/cpu-s p99=21.4/47.1/16.6 lag=2.5 cpu=39/15/11 rss=1.4/2.8/0.4 hit=83%
peak 320000 fail(5) 303210/s 18588/cpu-s p99=321.5/344.1/319.5 lag=311.3 cpu=32/14/8 rss=1.5/3.8/0.4 hit=88%
hot-key 201000 fail(2) 221543/s 21986/cpu-s p99=183.3/198.7/0.0 lag=179.2 cpu=32/6/7 rss=1.5/4.0/0.4 hit=96%
hot-key 201000 PASS 201179/s 22328/cpu-s p99=6.8/24.8/0.0 lag=1.7 cpu=32/6/7 rss=1.6/4.0/0.4 hit=97%
hot-key 201000 PASS 200740/s 22674/cpu-s p99=6.8/23.0/0.0 lag=1.1 cpu=32/6/6 rss=1.6/4.0/0.4 hit=97%
== index-group 12:54:59
one-group 30000 PASS 30108/s 6086/cpu-s p99=0.0/35.3/0.0 lag=0.7 cpu=64/43/57 rss=0.5/1.0/0.3 hit=0%
one-group 50000 fail(put_small) 49648/s 6794/cpu-s p99=0.0/82.9/0.0 lag=0.9 cpu=55/49/44 rss=0.9/1.8/0.4 hit=0%
one-group 80000 fail(put_small) 78799/s 7392/cpu-s p99=0.0/299.0/0.0 lag=240.6 cpu=57/47/32 rss=1.3/2.2/0.7 hit=0%
== index-group 12:55:19
one-group 30000 PASS 30108/s 6037/cpu-s p99=0.0/36.9/0.0 lag=0.7 cpu=65/43/58 rss=0.5/1.0/0.3 hit=0%
one-group 50000 fail(put_small) 50081/s 6456/cpu-s p99=0.0/74.8/0.0 lag=0.8 cpu=55/56/44 rss=0.9/1.8/0.4 hit=0%
one-group 80000 fail(put_small) 79538/s 7420/cpu-s p99=0.0/258.0/0.0 lag=197.6 cpu=56/47/32 rss=1.4/2.3/0.7 hit=0%
== ten 12:55:40
3m 60000 PASS 60116/s 11200/cpu-s p99=9.4/31.5/8.3 lag=0.5 cpu=44/28/17 rss=1.4/5.8/0.8 hit=71%
3m 75000 fail(2) 74739/s 13866/cpu-s p99=11.8/32.8/11.0 lag=0.6 cpu=38/21/14 rss=1.4/5.8/0.8 hit=76%
300k 60000 fail(4) 60116/s 15142/cpu-s p99=49.7/74.8/48.4 lag=32.4 cpu=35/24/7 rss=0.5/1.9/0.3 hit=100%
300k 110000 fail(2) 109778/s 20577/cpu-s p99=18.4/40.4/15.8 lag=0.9 cpu=28/17/4 rss=0.5/2.3/0.3 hit=100%
300k 130000 fail(2) 130443/s 22231/cpu-s p99=17.4/39.7/15.4 lag=1.8 cpu=27/14/4 rss=0.5/2.6/0.4 hit=100%
3m 60000 PASS 59967/s 10938/cpu-s p99=8.1/30.8/8.1 lag=0.8 cpu=43/31/17 rss=1.4/5.9/0.8 hit=78%
3m 75000 PASS 74907/s 12433/cpu-s p99=9.6/32.4/7.6 lag=0.9 cpu=39/27/14 rss=1.4/5.9/0.8 hit=79%
300k 60000 PASS 59955/s 14543/cpu-s p99=6.4/30.2/6.2 lag=0.8 cpu=36/25/8 rss=0.5/2.7/0.3 hit=100%
300k 110000 fail(2) 110290/s 19307/cpu-s p99=18.7/45.1/19.8 lag=1.9 cpu=29/18/5 rss=0.5/3.0/0.3 hit=100%
300k 130000 fail(2) 130109/s 21087/cpu-s p99=22.4/45.3/22.3 lag=6.7 cpu=27/16/4 rss=0.6/3.4/0.4 hit=100%
3m 60000 PASS 60209/s 11629/cpu-s p99=7.1/29.8/5.4 lag=0.7 cpu=45/24/17 rss=1.4/6.0/0.8 hit=80%
3m 75000 PASS 75153/s 13173/cpu-s p99=9.6/32.6/8.5 lag=1.0 cpu=40/21/15 rss=1.4/6.0/0.8 hit=81%
300k 60000 fail(2) 59793/s 15411/cpu-s p99=10.9/33.3/11.7 lag=0.9 cpu=34/25/7 rss=0.6/3.7/0.4 hit=100%
300k 110000 fail(2) 109642/s 20503/cpu-s p99=20.6/42.0/17.4 lag=4.9 cpu=28/16/4 rss=0.6/3.9/0.4 hit=100%
300k 130000 fail(2) 130142/s 21326/cpu-s p99=24.8/49.4/22.4 lag=8.3 cpu=27/16/4 rss=0.6/4.2/0.4 hit=100%
== uniform 13:00:11
uniform-1024 120000 fail(get_small) 117485/s 17315/cpu-s p99=116.7/0.0/0.0 lag=107.0 cpu=43/4/11 rss=0.4/2.1/0.4 hit=15%
uniform-65536 40000 fail(get_small) 34054/s 4582/cpu-s p99=15007.7/0.0/0.0 lag=1044.5 cpu=120/7/91 rss=0.5/2.1/1.0 hit=8% not_sent=1889
uniform-4194304 1500 fail(2) 767/s 112/cpu-s p99=15007.7/0.0/0.0 lag=3145.7 cpu=4839/332/3770 rss=0.5/2.1/1.5 hit=1% not_sent=3142
```

One index group at 50,000 puts/s and the peak at 160,000/s had met their limits in series 3, so this looked like a regression. It is not:
`2840615` (old) misses them on this machine too, and so does `b2a5e5d` with the earlier heap headroom of 50% (h50).

```
== index-group old
one-group 50000 fail(put_small) 50367/s 5576/cpu-s p99=0.0/106.5/0.0 lag=1.2 cpu=91/48/40
== index-group h50
one-group 50000 fail(put_small) 50238/s 7144/cpu-s p99=0.0/67.6/0.0 lag=1.0 cpu=52/48/41
== peak old
peak 160000 fail(2) 160200/s 12199/cpu-s p99=20.2/41.7/15.3 lag=0.8 cpu=49/18/15
peak 240000 fail(2) 240246/s 16338/cpu-s p99=20.0/44.3/17.7 lag=1.1 cpu=37/14/10
== peak h50
peak 160000 fail(2) 160187/s 13013/cpu-s p99=12.6/34.6/11.5 lag=0.8 cpu=45/17/14
peak 240000 fail(2) 240304/s 16872/cpu-s p99=13.8/37.1/12.2 lag=0.8 cpu=36/14/10
== index-group old
one-group 50000 fail(put_small) 50071/s 5294/cpu-s p99=0.0/153.6/0.0 lag=52.0 cpu=97/49/43
== index-group final
one-group 50000 fail(put_small) 49929/s 6959/cpu-s p99=0.0/73.2/0.0 lag=1.1 cpu=52/51/41
== index-group old
one-group 50000 fail(put_small) 49894/s 5117/cpu-s p99=0.0/103.4/0.0 lag=1.1 cpu=99/51/45
```

The smaller headroom did have the better p99 at the peak, in this one run. It was raised for reference scans of a large index, and was not compared further.

## Series 8: peers, `9eb4e52`

Three alternating rounds, all on a quiet host (under 1 s of waiting per run). No errors and no wrong answers. Operations per CPU-second:

| row | certkv | peer |
|---|---|---|
| mix | 14375, 14086, 14006 | etcd 2270, 4144, 4586 |
| get-1k | 33672, 33478, 32338 | Garage 4845, 4086, 4486 |
| put-1k | 9762, 9818, 9899 | etcd 5501, 4207, 4578 |
| get-64k | 14151, 14015, 13749 | etcd 5071, 4533, 4356 |
| put-64k | 1419, 1355, 1407 | SeaweedFS 524, 447, 511 |
| get-4m | 472, 486, 458 | SeaweedFS 124, 121, 126; MinIO 181, 188, 178 |
| put-4m | 30.3, 31.1, 33.1 | SeaweedFS 19.4, 19.4, 18.8; MinIO 103, 73, 80 |
| put-4m, with Reno as the system's default | 31.3, 32.0, 34.7 | SeaweedFS 19.4, 19.9, 20.7 |

certkv's mix equals its quiet runs in series 5, and etcd's is higher than in any earlier series, so the ratio fell from 3.7 to 3.4.
Two short runs on a busy machine had put the 4 MiB put at 2.1x, and the guess was that SeaweedFS was paying for BBR. Neither held: it is 1.6x with both algorithms,
and certkv's quiet runs in series 5 (32.2 and 31.9) were as good. The yields that protect other tenants may have taken back what leaving BBR gave; that was not separated.

## Series 9: other scenarios, `9eb4e52`

Three rounds. The vCPUs waited for the host 123, 24 and 63 s in the first table's runs, and under 1 s in the second's.

| scenario | round 1 | round 2 | round 3 |
|---|---|---|---|
| peak, get p99 in ms at 160,000/s | 25.1 | 6.2 | 6.4 |
| at 240,000/s | 61.7 | 11.7 | 14.2 |
| at 280,000/s | 159 | 15.5 | 23.4 |
| offered 320,000/s: achieved, and the generator's lag in ms | 275,360, 1,163 | 312,142, 156 | 294,930, 537 |
| hot key, get p99 in ms | 6.8, 10.2, 6.1 | 6.4, 6.4, 6.8 | 192 (lag 186), 6.0, 4.8 |
| one group, put p99 in ms at 30,000, 50,000 and 80,000/s | 30.6, 32.0, 47.6 | 30.6, 32.5, 60.2 | 30.0, 33.3, 42.2 |
| saturation of `mixed` with 40,000 keys | 110,287 | 122,358 | 103,986 |
| useful throughput at twice that | 111% | 96% | 90% |
| refusals, p50 and p99 in ms | 118, 192 | 114, 185 | 144, 249 |

Useful throughput above 100% includes the backlog of the warm-up, and the variation of the saturation run.

| scenario | round 1 | round 2 | round 3 |
|---|---|---|---|
| no flood: get and put p99 in ms | 2.1, 20.6 | 1.7, 20.2 | 1.7, 20.1 |
| small flood: factor for small gets, small puts, large gets and large puts | 1.5, 1.3, 1.5, 1.3 | 1.9, 1.4, 2.1, 1.3 | 1.7, 1.4, 1.9, 1.3 |
| flood of 25 MiB gets | 1.8, 1.0, 1.9, 1.0 | 1.5, 1.0, 2.1, 1.1 | 1.7, 1.0, 1.9, 1.0 |
| flood of 25 MiB puts | 1.5, 1.7, 1.9, 1.5 | 1.5, 1.4, 2.3, 1.0 | 1.7, 1.4, 2.2, 1.0 |
| 35,000/s, get p99 in ms: no fault, slow node, paused node | 3.7, 3.6, 3.6 | 3.7, 3.5, 3.7 | 3.5, 3.5, 3.5 |
| no fault, killed storage node | 4.0, 3.8 | 3.8, 4.0 | 3.5, 3.9 |
| killed leaders: longest request of the led group and of the others, ms | 591, 60 | 571, 72 | 593, 74 |

No request failed in the fault runs. One group's p99 at 50,000 puts/s was 75 to 86 ms in series 7, but the same pacing gave 43 to 46 ms
[on a machine like this one](index-commit-pacing.md#a-full-entry-does-not-wait), so only the step from there to 32 ms is the change's.

## Series 10: `e017f0f` and `9eb4e52`

Three alternating rounds; the cluster not under test idled on other cores. The vCPUs waited 4 and 6 s for the host.
Cells are operations per CPU-second and get p99 in ms, or the achieved rate at saturation; F fails a limit.

| | offered | round 1 | round 2 | round 3 |
|---|--:|---|---|---|
| baseline `mixed` | 10,000 | 1611, 9.7 | 1638, 6.4 | 1684, 5.7 |
| | 20,000 | F 2967, 32.6 | F 3041, 22.1 | F 3040, 24.1 |
| | 60,000 | F 31393/s, 4692 | F 36516/s, 5506 | F 38057/s, 5680 |
| current `mixed` | 40,000 | 6555, 9.6 | 7223, 5.8 | F 7125, 21.9 |
| | 50,000 | F 6988, 59.9 | 7860, 7.0 | 8342, 5.0 |
| | 60,000 | F 8320, 36.9 | F 8539, 33.8 | 8967, 9.2 |
| | 100,000 | F 65882/s, 8697 | F 73318/s, 9644 | F 84205/s, 10986 |
| baseline `small` | 30,000 | F 4680, 11.7 | F 4700, 37.6 | F 4753, 11.0 |
| | 45,000 | F 6430, 248 | F 6700, 19.2 | F 6603, 25.1 |
| | 100,000 | F 63325/s, 9306 | F 63495/s, 9613 | F 64434/s, 9653 |
| current `small` | 60,000 | 11730, 5.2 | 11954, 5.2 | 12021, 4.7 |
| | 75,000 | 13254, 7.6 | 14203, 7.9 | 14965, 4.7 |
| | 90,000 | F 14514, 10.2 | 14722, 6.8 | 15338, 6.2 |
| | 200,000 | F 153742/s, 20720 | F 148684/s, 20312 | F 146408/s, 19659 |
| a tenth of the keys | 60,000 | F 15831, 10.4 | 16093, 4.3 | F 16683, 10.2 |

## Series 11: uniform gets over 5 GiB, `9eb4e52`

The first runs at the full size, and with the peers' generator at 1 KiB. The host was quiet. The warm-up was 15 s, and 25 s at 1 KiB, in place of the script's 40 s.

| row | certkv | peer |
|---|---|---|
| 1 KiB | 7634; 8347 at `ae4dfee` on a second machine, under the profiler | |
| 64 KiB | 3847, 4007, 3928 | etcd refused its preload with "too many requests", 3326, 4512 |
| 4 MiB | 128.1, 124.6, 121.4 | SeaweedFS 126.9, 126.9, 126.7 |

The 4.5x that series 7 gave for 1 KiB does not hold. That run had an eighth of the keys, so the control nodes took 4 µs per get, and 120,000 gets/s in an open loop, so its batches were larger.
Here 256 clients reach 50,000/s. In a profile of 2 s the gateway has 52% of the CPU time, the control nodes 32% and the storage nodes 16%. Of the control nodes' share,
59% is `loadHeads`, which reads from Pebble what the head cache lacks, and 27% is the Go scheduler. The disk did about 10 reads a second.
Nothing was tried at this size. What was tried at the smaller one is in [index-head-cache.md](index-head-cache.md), [index-cpu.md](index-cpu.md) and [large-values.md](large-values.md#second-series).

## Series 12: other floods, `large` and `writes`, `ae4dfee`

Three rounds on a quiet host. Cells are the factors for the others' small gets, small puts and large gets. Alone, their get p99 was 1.6, 1.7 and 2.3 ms.

| flood | round 1 | round 2 | round 3 |
|---|---|---|---|
| uncached 25 MiB gets | 4.6, 1.5, 3.0 | 1.8, 1.2, 1.8 | 2.0, 1.3, 1.9 |
| 1 KiB gets | 5.2, 1.1, 2.8 | 1.4, 1.0, 1.3 | 1.4, 1.0, 1.1 |
| 1 KiB puts | 37.8, 4.4, 18.2 (lag 42 ms, median second 4.4 ms) | 1.3, 1.3, 1.2 | 22.9, 2.7, 14.3 (lag 34 ms, median second 3.6 ms) |
| 1 MiB gets | 1.3, 1.0, 1.2 | 1.1, 1.0, 1.1 | 1.5, 1.1, 1.4 |
| 256 KiB puts | 1.2, 1.1, 1.4 | 1.2, 1.1, 1.8 | 0.9, 1.0, 1.1 |
| lists | 1.8, 1.1, 1.7 | 2.1, 1.1, 2.1 | 0.9, 1.1, 1.1 |

| get p99 in ms | round 1 | round 2 | round 3 |
|---|---|---|---|
| `large` at 4,000, 8,000, 12,000, 16,000 and 24,000/s | 4.0, 3.1, 4.0, 5.3, 7.9 | 3.2, 3.3, 4.0, F 154 (lag 73), 8.3 | 3.1, 3.9, 3.9, 9.5, F 10.6 |
| `writes` at 8,000, 12,000, 16,000, 24,000 and 40,000/s | 2.3, 4.4, 6.1, 6.7, F 17 | 3.2, 3.4, 8.1, 6.1, F 45 | 3.2, 3.5, F 34, 5.3, F 43 |

The same scenarios were worse on the second machine, where the others alone had a get p99 of 2.7 to 6.4 ms. The figures of CPU by operation are from this run.

```
no-flood get_p99=2.7 (1.0x) put_p99=21.0 (1.0x) large_get_p99=3.8 (1.0x) large_put_p99=21.1 (1.0x) median_second=2.7 lag=0.5
25m-uncached-get get_p99=10.7 (4.0x) put_p99=28.2 (1.3x) large_get_p99=10.4 (2.7x) large_put_p99=25.2 (1.2x) median_second=8.6 lag=1.1 flood=13/s
1k-get get_p99=11.8 (4.4x) put_p99=27.3 (1.3x) large_get_p99=11.8 (3.1x) large_put_p99=32.1 (1.5x) median_second=10.8 lag=1.6 flood=59994/s
1k-put get_p99=5.7 (2.1x) put_p99=32.6 (1.6x) large_get_p99=6.8 (1.8x) large_put_p99=31.1 (1.5x) median_second=5.3 lag=1.5 flood=4616/s
1m-get get_p99=3.6 (1.3x) put_p99=22.1 (1.1x) large_get_p99=4.0 (1.0x) large_put_p99=22.8 (1.1x) median_second=2.9 lag=0.8 flood=1875/s
256k-put get_p99=2.8 (1.1x) put_p99=23.8 (1.1x) large_get_p99=4.9 (1.3x) large_put_p99=23.9 (1.1x) median_second=2.7 lag=0.6 flood=234/s
list get_p99=2.8 (1.0x) put_p99=21.9 (1.0x) large_get_p99=4.4 (1.2x) large_put_p99=22.8 (1.1x) median_second=2.9 lag=0.6 flood=240/s
no-flood get_p99=6.4 (1.0x) put_p99=21.1 (1.0x) large_get_p99=6.1 (1.0x) large_put_p99=22.4 (1.0x) median_second=5.4 lag=0.4
25m-uncached-get get_p99=10.1 (1.6x) put_p99=26.5 (1.3x) large_get_p99=11.0 (1.8x) large_put_p99=26.0 (1.2x) median_second=9.8 lag=0.5 flood=13/s
1k-get get_p99=11.8 (1.8x) put_p99=26.2 (1.2x) large_get_p99=13.1 (2.1x) large_put_p99=30.8 (1.4x) median_second=11.9 lag=0.8 flood=60028/s
1k-put get_p99=3.1 (0.5x) put_p99=28.5 (1.4x) large_get_p99=4.6 (0.8x) large_put_p99=27.1 (1.2x) median_second=3.3 lag=0.5 flood=4634/s
1m-get get_p99=2.4 (0.4x) put_p99=20.9 (1.0x) large_get_p99=3.8 (0.6x) large_put_p99=24.1 (1.1x) median_second=2.2 lag=0.4 flood=1875/s
256k-put get_p99=2.3 (0.4x) put_p99=22.8 (1.1x) large_get_p99=4.5 (0.7x) large_put_p99=23.2 (1.0x) median_second=2.3 lag=0.4 flood=234/s
list get_p99=1.8 (0.3x) put_p99=21.0 (1.0x) large_get_p99=4.0 (0.7x) large_put_p99=23.4 (1.0x) median_second=1.8 lag=0.4 flood=240/s
no-flood get_p99=5.2 (1.0x) put_p99=21.1 (1.0x) large_get_p99=6.4 (1.0x) large_put_p99=23.9 (1.0x) median_second=6.0 lag=0.4
25m-uncached-get get_p99=9.2 (1.8x) put_p99=26.0 (1.2x) large_get_p99=9.7 (1.5x) large_put_p99=28.3 (1.2x) median_second=8.8 lag=0.5 flood=13/s
1k-get get_p99=10.9 (2.1x) put_p99=23.9 (1.1x) large_get_p99=12.9 (2.0x) large_put_p99=24.6 (1.0x) median_second=10.9 lag=0.5 flood=60009/s
1k-put get_p99=7.3 (1.4x) put_p99=29.1 (1.4x) large_get_p99=8.8 (1.4x) large_put_p99=27.0 (1.1x) median_second=7.1 lag=0.5 flood=4616/s
1m-get get_p99=4.5 (0.9x) put_p99=23.3 (1.1x) large_get_p99=6.0 (0.9x) large_put_p99=25.0 (1.0x) median_second=4.2 lag=0.8 flood=1875/s
256k-put get_p99=2.7 (0.5x) put_p99=23.9 (1.1x) large_get_p99=4.5 (0.7x) large_put_p99=23.6 (1.0x) median_second=2.5 lag=0.6 flood=235/s
list get_p99=2.2 (0.4x) put_p99=21.0 (1.0x) large_get_p99=3.9 (0.6x) large_put_p99=22.4 (0.9x) median_second=2.2 lag=0.5 flood=240/s
put 121us 36742/s
get 30us 69987/s
head 29us 72593/s
range 34us 73961/s
list-100 292us 12319/s
list-1000 1340us 2640/s
put-if-match 167us 29675/s
put-if-absent 154us 29978/s
put-duplicate 178us 29625/s
put-ttl 256us 27864/s
delete 102us 48332/s
large 4000 fail(get_absent) 4015/s 1052/cpu-s p99=8.8/24.6/5.8 lag=0.3 cpu=493/288/169 rss=1.4/0.5/2.0 hit=99% absent=3.7%
large 8000 fail(5) 8037/s 1791/cpu-s p99=29.8/54.5/30.0 lag=0.7 cpu=286/158/114 rss=1.7/0.6/2.1 hit=98% absent=4.1%
large 12000 PASS 12042/s 2296/cpu-s p99=5.2/25.0/9.8 lag=0.4 cpu=218/110/107 rss=1.9/0.6/2.2 hit=98% absent=4.6%
large 16000 fail(2) 16093/s 3388/cpu-s p99=21.6/48.9/31.0 lag=0.5 cpu=151/55/89 rss=1.9/0.6/2.3 hit=97% absent=5.6%
large 24000 fail(4) 24001/s 4583/cpu-s p99=16.0/57.3/11.5 lag=0.5 cpu=114/37/67 rss=1.8/0.7/2.4 hit=97% absent=7.0%
large share_delays=0
writes 8000 PASS 8710/s 2265/cpu-s p99=8.6/32.5/9.3 lag=0.4 cpu=205/177/60 rss=0.7/1.6/0.4 hit=100% absent=5.1%
writes 12000 fail(2) 13200/s 2940/cpu-s p99=11.2/37.1/12.2 lag=0.9 cpu=142/150/49 rss=0.7/1.8/0.4 hit=100% absent=6.4%
writes 16000 fail(3) 17550/s 4426/cpu-s p99=46.6/76.8/37.1 lag=10.2 cpu=82/104/40 rss=0.7/2.1/0.4 hit=100% absent=7.9%
writes 24000 fail(2) 26435/s 6158/cpu-s p99=15.7/45.1/12.6 lag=0.8 cpu=64/70/29 rss=0.8/2.3/0.4 hit=100% absent=9.6%
writes 40000 fail(5) 44008/s 7381/cpu-s p99=266.2/325.6/261.1 lag=246.8 cpu=53/59/23 rss=1.0/2.9/0.4 hit=100% absent=12.0%
writes share_delays=0
```

## Series 13: three floods again, `ae4dfee`

These were added to find the stalls of series 12, with a process on three cores that reports any sleep of 2 ms that lasts over 20 ms. The host was busy. Cells are the factor for the others' small gets.

| seconds that the vCPUs waited | 224 | 73 | 35 | 1 | 10 | 35 | 44 | 24 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the others alone, get p99 in ms | 67 | 5.2 | 2.8 | 2.5 | 1.6 | 4.1 | 4.6 | 3.3 |
| 1 KiB puts | 0.3 | 1.3 | 1.7 | 1.2 | 5.6 | 1.3 | 1.0 | 1.2 |
| 1 KiB gets | 1.5 | 7.2 | 4.4 | 1.1 | 6.5 | 3.2 | 2.1 | 2.7 |
| uncached 25 MiB gets | 0.6 | | 2.6 | | 3.3 | | 1.7 | |

The stall beside 1 KiB puts did not recur, so its cause stays unknown. In the first run the probe saw 17 pauses of 21 to 55 ms, on idle cores too, so the host can cause one of that size.
The flood of 1 KiB gets met the target in the one quiet run, and missed it in 6 of the other 7. It is the flood with the highest rate, and the delay [comes long before saturation](tenant-isolation.md#choosing-the-share).
A smaller share would protect them better, and cap every busy tenant lower.

## Series 14: peers and `e017f0f`, against `bb2ef10`

Three alternating rounds. The vCPUs waited for the host 19, 24 and 3 s in the peers' runs. In certkv's they waited 67 s (with `mixed`), 538 s (with `small`) and 4 s. No errors and no wrong answers.

| row | certkv | peer |
|---|---|---|
| mix | 12920, 12791, 15013 | etcd 2105, 3929, 4857 |
| get-1k | 31473, 29562, 28572 | Garage 4231, 4063, 4354 |
| put-1k | 9816, 9620, 9669 | etcd 5048, 3815, 4066 |
| get-64k | 15624, 12957, 14413 | etcd 4645, 4852, 4569 |
| put-64k | 1648, 1359, 1434 | SeaweedFS 489, 431, 473 |
| get-4m | 483, 499, 492 | SeaweedFS 126, 106, 125 |
| put-4m | 27.6, 29.4, 30.7 | SeaweedFS 17.9, 20.3, 19.1 |

Cells are as in series 10.

| | offered | round 1 | round 2 | round 3 |
|---|--:|---|---|---|
| baseline `mixed` | 10,000 | F 1628, 15.5 | 1739, 9.0 | F 1665, 33.8 |
| | 20,000 | F 3207, 26.1 | F 3196, 30.0 | F 3136, 35.3 |
| | 60,000 | F 34373/s, 5358 | F 35816/s, 5557 | F 41722/s, 6501 |
| current `mixed` | 40,000 | 7593, 7.5 | 7704, 5.6 | 7814, 5.2 |
| | 50,000 | F 7697, 21.1 | F 7581, 19.5 | F 8721, 11.9 |
| | 60,000 | F 9224, 45.8 | F 9447, 12.3 | F 9393, 14.1 |
| | 100,000 | F 83162/s, 11526 | F 80015/s, 11025 | F 68788/s, 9353 |
| baseline `small` | 30,000 | F 4728, 23.8 | F 4848, 13.4 | F 4725, 14.1 |
| | 45,000 | F 7044, 307 | F 6751, 52.2 | F 6401, 127 |
| | 100,000 | F 58178/s, 8964 | F 54239/s, 8231 | F 60672/s, 8752 |
| current `small` | 60,000 | 13780, 5.4 | 14233, 4.6 | 12186, 5.1 |
| | 75,000 | 15292, 6.3 | 13871, 6.8 | 13725, 6.4 |
| | 90,000 | 15953, 9.2 | F 14940, 12.4 | 16345, 5.8 |
| | 200,000 | F 159233/s, 22642 | F 170408/s, 23643 | F 163498/s, 22343 |
| a tenth of the keys | 60,000 | 13964, 5.3 | 16191, 4.6 | 16482, 4.2 |

`mixed` at 50,000/s passed twice in series 10, and never here. The baseline's p99 was worse here too, so the host is the likely cause. On a third host, 813d440 and 1b1313c alternated, and both failed every run.
Their get p99 in ms was 14.7, 12.9, 30.5 and 12.5, 16.6, 12.8 at 40,000/s, and 19.6, 14.1, 19.6 and 16.9, 30.5, 16.0 at 50,000/s.

## Series 15: storage faults and floods, `bb2ef10`

The early fetch changed the hedge and the path of a miss, so these ran again, on a quiet host. No request failed.

| scenario | round 1 | round 2 | round 3 |
|---|---|---|---|
| get-1k per CPU-second: 813d440, `bb2ef10` | 29863, 29671 | 34909, 34316 | 32892, 33862 |
| mix, likewise | 11152, 12503 | 14577, 13949 | 13609, 13854 |
| 35,000/s, get p99 in ms: no fault, slow node, paused node | 3.8, 4.0, 3.5 | 3.8, 4.0, 3.7 | 3.6, 3.5, 3.5 |
| no fault, killed storage node | 3.5, 4.0 | 3.8, 4.4 | 3.6, 3.9 |
| no flood: get and put p99 in ms | 1.6, 20.1 | 1.5, 19.7 | 1.5, 20.1 |
| small flood: factor for small gets, small puts, large gets and large puts | 1.8, 1.4, 1.7, 1.2 | 2.0, 1.4, 1.6, 1.3 | 2.0, 1.4, 1.7, 1.3 |
| flood of 25 MiB gets | 2.0, 1.1, 2.2, 1.0 | 1.9, 1.0, 1.8, 1.1 | 1.7, 1.0, 1.8, 1.0 |
| flood of 25 MiB puts | 1.8, 1.5, 2.4, 1.3 | 1.9, 1.6, 2.3, 1.6 | 2.0, 1.6, 2.3, 1.4 |

The factors for small gets rose partly because the p99 without a flood fell, from 1.7 to 1.5 ms.

## The safety checks, and the event loop

Operations per CPU-second in alternating runs at fixed rates, on 8 cores of an otherwise idle machine.

The first pair has the checks of I10 to I16 and the old request path, in runs of 10 s. The medians fell by 2% and 10%, but both lie within the range of 33f4980,
and the gateway's and the storage nodes' times moved as much as the control nodes'. So the budget of 5% is neither shown nor refuted on `writes`. [safety-cost.md](safety-cost.md) has a later comparison.

| workload, keys, rate | 33f4980 | c528874 |
|---|---|---|
| `mixed`, 50,000, 30,000/s | 8,324, 8,489, 9,675 | 8,129, 8,660, 8,333 |
| `writes`, 200,000, 20,000/s | 5,646, 6,620, 6,787 | 6,196, 5,614, 5,932 |

| workload, keys, rate | 33f4980 | 061ed74 |
|---|---|---|
| `mixed`, 30,000, 5,000/s | 1,823, 1,842, 1,883 | 3,596, 3,428, 3,476 |
| `mixed`, 30,000, 30,000/s | 8,047, 8,064, 8,986 | 8,248, 8,542, 8,555 |
| `writes`, 100,000, 20,000/s | 6,032, 7,293, 6,739 | 6,438, 6,221, 6,816 |
| `small`, 300,000, 75,000/s | 16,933, 19,537, 17,781 | 14,771, 16,576, 14,986 |
| `dominant`, 40,000, 6,000/s | 1,931, 2,171, 1,985 | 3,033, 2,721, 2,903 |

## Method from series 16 on

A search is written as `rate: operations per CPU-second (small get p99/small put p99 in ms)`, and `!` marks a rate that missed a limit. A p99 of 15008 ms means that over 1% of the requests were never sent.
33f4980 generates the load for both sides unless stated. Peer lines have three runs in operations per CPU-second, then the mean rate and the selected worker count.

- **One cluster per binary.** A preload of `small` takes 170 s, and a search 40 s. So `compare-scores.py` keeps both clusters and alternates them. Later rounds see warmer caches, more deleted keys and more garbage.
- **Touched memory.** A virtual machine's first use of a page is slow. From series 17 on, other processes wrote 112 GiB and exited before the first run.
- **The peer harness** is now `scripts/measure/peers`. It selects each system's concurrency by operations per CPU-second, where the earlier one used throughput.
  It counts 0.5 s of CPU time after the last write, but not a later checkpoint or compaction. Put runs end after 640 MiB to bound disk use, which favors stores that defer work:
  PostgreSQL's and NATS's 4 MiB puts are over twice as cheap as they were with the earlier harness.
- **Wrong guess:** that NATS or etcd would be the multiplexed peer to beat. A pipelined PostgreSQL client, which the earlier harness lacked, beats both on all three workloads.
- NATS is left out of the mix, because it has no range scan. etcd and NATS are left out of uncached gets, because their caches cannot be limited.
  NATS refused part of a preload of 4 MiB values with status 429, so its client now repeats those puts.

## Series 16: 33f4980 and `897f00c`, on a busy host

A new cluster for each search, and 8 s per rate. The vCPUs waited for the host for 3 to 34% of their CPU time, so the passing rates say little.
The stalls of `small` at 70,000/s, in both binaries, led to the root replicas' application of request counts.

```
mixed    33f4980 20000: 4428! (22/71), 28000: 5424! (25/70)
mixed    897f00c 20000: 6069! (12/57), 28000: 5946! (34/86)
small    33f4980 50000: 10537 (9.5/33), 70000: 13369! (342/367), 98000: 15179! (157/180)
small    897f00c 50000: 12145! (59/96), 70000: 14416! (240/274)
writes   33f4980 14000: 4318 (5.7/32), 19600: 6109 (8.8/35), 27440: 6852! (9.0/69), 38416: 7324! (59/93)
writes   897f00c 14000: 6715! (12/41), 19600: 7659! (10.1/42)
dominant 33f4980 4900: 1642 (6.2/31), 6860: 1919! (12/44), 9604: 2436! (16/45)
dominant 897f00c 4900: 3452 (8.9/41), 6860: 4934 (7.1/38), 9604: 6779 (6.7/38), 13446: 7247 (7.9/39), 18824: 7216 (8.7/41), 26354: 6667! (313/344), 36896: 6531! (15008/15008)
cold     33f4980 2200: 784 (7.4/19), 3080: 846! (14/30), 4312: 983 (9.8/28), 6037: 1143! (25/43), 8452: 1409! (39/47)
cold     897f00c 4312: 1912 (8.2/38), 6037: 2025 (9.0/39), 8452: 2268! (16/49), 11833: 2399! (14/46)
large    33f4980 9800: 1960 (7.8/45), 13720: 2441 (9.2/40), 19208: 3209! (24/60), 26891: 4031! (197/259)
large    897f00c 9800: 2324! (14/131), 13720: 3101 (8.2/45), 19208: 3415! (22/68), 26891: 3955! (48/117)
```

## Series 17: 33f4980, peers and `78874c4`

From here on, each rate has 1 s of warm-up and 5 s of measurement, and a peer run has 3 s.

```
mixed  33f4980 19600: 5577 (3.5/29), 27440: 6709 (3.6/29), 38416: 7370 (4.0/30), 53782: 8287 (9.3/35), 75295: 10564! (202/229), 105414: 10805! (15008/15008)
mixed  78874c4 19600: 6889 (6.2/37), 27440: 7780 (6.0/38), 38416: 8669 (6.4/38), 53782: 9604! (31/69), 75295: 10931! (65/182)
small  33f4980 50000: 11222 (5.4/30), 70000: 13533 (6.2/30), 98000: 17063 (7.6/31), 137200: 19968! (142/162), 192080: 22162! (15008/15008)
small  78874c4 50000: 12922 (7.3/38), 70000: 17448 (7.4/39), 98000: 18813! (19/44), 137200: 21137! (481/512)
spread 33f4980 20000: 1181 (4.4/18)
spread 78874c4 20000: 3169 (7.5/38)
peak   78874c4 160000: 20123! (12/44), 240000: 20924! (27/64), 280000: 22494! (63/94), 320000: 20172! (15008/15008)
hot-key 78874c4 201000: 28919! (40/60), 29939 (5.9/38), 30243 (6.1/38)

mix certkv 15334,17722,14917 71612 1024
mix certkv-multiplexed 20506,22492,19181 113157 1024
mix etcd-multiplexed 7326,8992,7739 48894 1024
mix postgresql 7812,7929,7553 56296 256
mix postgresql-multiplexed 15059,10807,12276 67447 1024
get-1k certkv 35099,37771,37108 83035 1024
get-1k certkv-multiplexed 108586,121518,114363 76309 256
get-1k etcd-multiplexed 13429,13215,13297 75116 1024
get-1k postgresql 19764,20749,22215 165684 256
get-1k postgresql-multiplexed 91788,93587,90137 265517 256
get-1k nats-multiplexed 5537,6466,5726 32186 1024
put-1k certkv 9744,9114,7228 31457 1024
put-1k certkv-multiplexed 10961,7560,11076 30979 1024
put-1k etcd-multiplexed 7112,6589,7009 42234 1024
put-1k postgresql 4251,4351,3946 23116 256
put-1k postgresql-multiplexed 17023,17188,16399 18176 64
put-1k nats-multiplexed 12302,12305,11309 38722 1024
get-64k certkv 16094,16373,15763 74022 1024
get-64k etcd-multiplexed 4422,4675,4520 26195 1024
get-64k postgresql 8147,8978,7856 65462 64
get-64k nats-multiplexed 2282,2275,2240 12844 1024
get-64k seaweedfs 2234,2313,2130 16742 256
put-64k certkv 1316,1441,1300 5375 256
put-64k etcd-multiplexed 777,862,766 2744 64
put-64k postgresql 566,542,552 2911 256
put-64k nats-multiplexed 899,724,800 1655 256
put-64k seaweedfs 530,482,525 3693 256
uncached-64k certkv 4393,4533,3972 24013 256 read_from_disk=104%
uncached-64k postgresql 1928,2019,1740 7979 64 read_from_disk=252%
uncached-64k seaweedfs 1689,1716,1810 12457 64 read_from_disk=107%
uncached-4m certkv 83.5,85.1,92.5 310 4 read_from_disk=99%
uncached-4m postgresql 49.7,48.7,48.6 120 16 read_from_disk=306%
uncached-4m seaweedfs 91.4,108,101 634 16 read_from_disk=103%
```

## Series 18: 33f4980, peers and `51474de`

```
writes   33f4980 27440: 7791 (4.9/32), 38416: 7843! (17/52), 53782: 8960! (137/163)
writes   51474de 27440: 7936 (8.9/39), 38416: 9046! (41/77), 53782: 9167! (291/330)
dominant 33f4980 6860: 2182 (3.2/27), 9604: 2614! (3.9/32; lists 199), 13446: 2894! (352/365)
dominant 51474de 18824: 7016 (7.1/40), 26354: 6761 (8.0/41), 36895: 6540! (1057/1090), 51653: 6038! (15008/15008)
cold     33f4980 4312: 1096 (5.1/21), 6037: 1213! (12/29), 8452: 1461! (20/35)
cold     51474de 8452: 2363 (7.1/38), 11833: 2027! (15/44), 16566: 2382! (49/98)
large    33f4980 13720: 2384 (9.6/48), 19208: 3150! (16/64), 26891: 3851! (42/93)
large    51474de 13720: 3173 (6.6/42), 19208: 3257! (13/58), 26891: 3657! (69/141)

get-4m certkv 386,400,403 2459 64
get-4m postgresql 257,264,221 636 4
get-4m nats-multiplexed 78.6,80.6,74.2 207 16
get-4m seaweedfs 122,117,109 825 16
put-4m certkv 24.6,25.9,24.7 62 1
put-4m postgresql 16.2,15.6,15.1 28 1
put-4m nats-multiplexed 23.9,24.6,26.4 71 4
put-4m seaweedfs 17.1,16.1,16.5 20 1
```

`measure.py operations`, in µs: put 105, get 30, head 26, range 32, list-100 100, list-1000 555, put-if-match 166, put-if-absent 145, put-duplicate 122, put-ttl 277, delete 79.

`measure.py floods`, as the others' get/put p99 and the flood's rate: none 53/66 (one stall; the median second had 3.6), `small` 9.7/39 at 56,623/s, 25 MiB gets 4.4/36 at 97/s, 25 MiB puts 7.0/38 at 5/s.

## Series 19: `e017f0f` and `7050c23`

`7050c23` generated the load. The baseline's cache hit 46 to 61% on `mixed`, against 91 to 94%.

```
mixed e017f0f 14000: 2174! (22/24), 19600: 3010! (31/34), 10000: 1701 (8.1/11)
mixed 7050c23 38416: 8198 (6.4/37), 53782: 9412 (9.9/43), 75295: 9208! (1012/1040), 105414: 9152! (15008/15008)
mixed e017f0f 14000: 2240! (15/20), 19600: 3023! (23/28), 10000: 1710 (6.5/8.8)
mixed 7050c23 38416: 7791! (10.2/40), 53782: 8202! (17/47), 27440: 7250 (8.0/38)
mixed e017f0f 14000: 2203! (13/17), 19600: 2975! (44/55), 10000: 1699 (6.9/10)
mixed 7050c23 38416: 8516 (6.3/38), 53782: 8341! (19/52), 75295: 10733! (195/231)
small e017f0f 25510: 3907! (186/215), 35714: 5413! (16/24), 18221: 2919 (7.7/11)
small 7050c23 70000: 14571 (9.4/39), 98000: 14878! (62/80), 137200: 17981! (811/836)
small e017f0f 25510: 3956! (11/15), 35714: 5430! (16/24), 18221: 2944 (8.0/11)
small 7050c23 70000: 14737 (9.0/40), 98000: 14745! (27/52), 137200: 19229! (477/502)
small e017f0f 25510: 3970 (8.8/13), 35714: 5320! (14/21), 50000: 7161! (21/31)
small 7050c23 70000: 15796 (8.8/40), 98000: 15197! (23/48), 137200: 17576! (1028/1057)
```

## Series 20: `78874c4` and `8ecd225`

Series 19 had a lower saturation than series 17, on another host. Side by side, the work on tail latency between the two commits cost 7 to 10% of the operations per CPU-second. `8ecd225` generated the load, and `small` had 1,000,000 keys.

```
mixed 78874c4 53782: 9260! (33/77), 9325! (12/46), 9064! (19/86)
mixed 8ecd225 53782: 8712 (8.6/40), 8344! (14/77), 8346! (23/159)
small 78874c4 98000: 21911! (11/43), 21942 (9.2/42), 21803 (9.9/42)
small 8ecd225 98000: 20761 (7.7/39), 20390 (7.3/40), 20371 (8.1/40)
```

`measure.py overload storage-faults control-faults --max-rate 38416` on `8ecd225`:

```
saturation 200000: 106807/s 15577/cpu-s
overload 76832: 77088/s status_503=27993 get_p50=418 refusal_p50=3.8 refusal_p99=679.9
overload 213613: 78129/s not_sent=896189 status_503=12759 useful=73% refusal_p50=3.8 refusal_p99=761.9
no-fault 26891/s errors=0 get_p99/p99.9/max=4.0/5.0/8.2 put_p99=36 hit=96%
slow 26891/s errors=0 get_p99/p99.9/max=4.0/5.3/9.3 put_p99=36 hit=96%
paused 26891/s errors=0 get_p99/p99.9/max=4.2/5.6/7.8 put_p99=37 hit=95%
no-fault 26891/s errors=0 get_p99/p99.9/max=4.4/6.0/14.3 put_p99=37 hit=94%
killed 26891/s errors=0 get_p99/p99.9/max=4.6/6.7/9.6 put_p99=37 hit=93%
killed control-0 26891/s errors=0 led=562/536 other=21/70 other=21/62
killed control-1 26891/s errors=0 other=24/77 led=533/543 other=28/75
killed control-2 26891/s errors=0 other=25/48 other=27/49 led=523/514
```

## Series 21: 33f4980 and `35308bf`

**`mixed` and `small` have regressed.** At 98,000/s on `small`, the gateway takes 42 µs against 34, and the control nodes 18 against 16. Series 17 had 34 and 13 for `78874c4`,
so most of the loss is probably later than that commit; it was not bisected. Series 20 saw only 7% with a third of the keys and no cache misses, which points to the path of a miss.
Storage nodes also hold 3.8 GiB on `small`, against 0.8.

```
mixed    33f4980 53782: 8572 (10.0/35), 75295: 10254! (241/261), 105413: 10405! (15008/15008)
mixed    35308bf 53782: 8493! (12/41), 75295: 10040! (578/614), 38416: 7909 (8.2/38)
mixed    33f4980 53782: 8821 (7.5/32), 75295: 10992! (26/49), 105413: 10986! (15008/15008)
mixed    35308bf 53782: 8424! (12/41), 75295: 9535! (762/795), 38416: 7558 (6.4/37)
mixed    33f4980 53782: 8516 (8.4/33), 75295: 10045! (383/406), 105413: 9633! (15008/15008)
mixed    35308bf 53782: 7918! (86/118), 75295: 8814! (1081/1122), 38416: 7125 (7.8/38)
small    33f4980 98000: 17623 (8.6/31), 137200: 17558! (688/709), 192080: 21727! (15008/15008)
small    35308bf 98000: 14884! (95/121), 137200: 18436! (836/852), 70000: 15661 (5.6/37)
small    33f4980 98000: 18080 (6.4/31), 137200: 20044! (100/118), 192080: 20466! (15008/15008)
small    35308bf 98000: 15146! (16/45), 137200: 17418! (999/1020), 70000: 13758 (7.2/40)
small    33f4980 98000: 16552 (7.2/32), 137200: 19754! (32/50), 192080: 21879! (15008/15008)
small    35308bf 98000: 14949! (17/45), 137200: 18900! (518/541), 70000: 13721 (6.5/39)
writes   33f4980 27440: 7217 (5.1/39), 38416: 8518 (8.1/39), 53782: 8798! (172/205), 75295: 9659! (877/909)
writes   35308bf 27440: 7711 (8.8/36), 38416: 8841! (42/78), 53782: 8488! (389/424)
writes   33f4980 27440: 6670 (5.8/32), 38416: 8049! (22/49), 53782: 8949! (156/184)
writes   35308bf 27440: 8037 (6.3/34), 38416: 6987! (119/157), 53782: 8308! (309/344)
writes   33f4980 27440: 6549 (7.0/34), 38416: 7778! (21/53), 53782: 9586! (130/159)
writes   35308bf 27440: 7437 (9.3/40), 38416: 7488! (112/150), 53782: 8292! (340/375)
dominant 33f4980 6860: 2163 (3.1/28), 9604: 2495! (3.6/29; large puts), 13446: 2943! (385/391)
dominant 35308bf 26353: 6708! (183/201), 36894: 6442! (15008/15008), 18824: 6105 (7.9/41)
dominant 33f4980 6860: 2005 (3.3/28), 9604: 2333 (3.7/48), 13446: 2730! (261/274), 18824: 3977! (565/598)
dominant 35308bf 26353: 5708! (50/95), 36894: 5606! (15008/15008), 18824: 5692 (7.5/40)
dominant 33f4980 6860: 2023 (3.5/28), 9604: 2292 (3.8/28), 13446: 2933! (6.4/30; lists 274), 18824: 3967! (455/477)
dominant 35308bf 26353: 6338! (36/54), 36894: 6073! (819/848), 18824: 6665 (7.8/40)
cold     33f4980 4312: 1044! (22/39), 6037: 1248! (11/28), 3080: 1007 (4.1/19)
cold     35308bf 8452: 2460 (6.8/37), 11833: 2490 (8.8/40), 16566: 2627! (16/50), 23192: 3125! (277/101)
cold     33f4980 4312: 1066 (9.2/23), 6037: 1280 (7.7/25), 8452: 1462! (17/33), 11832: 1825! (52/56)
cold     35308bf 8452: 2550 (7.5/37), 11833: 2642 (7.8/38), 16566: 2709! (20/47), 23192: 3123! (196/90)
cold     33f4980 4312: 1042 (6.5/22), 6037: 1179! (12/35), 8452: 1471! (20/39)
cold     35308bf 8452: 2494 (6.6/37), 11833: 2660 (7.4/39), 16566: 2780! (13/45), 23192: 3026! (746/151)
large    33f4980 13720: 2558! (9.6/430), 19208: 3304! (18/512), 9800: 2056! (3.9/83), 7000: 1702! (3.6/133), 5000: 1545 (3.3/21)
large    35308bf 13720: 3184 (6.5/44), 19208: 3472 (8.8/47), 26891: 3879! (18/64), 37648: 4912! (385/434)
large    33f4980 13720: 2537 (5.4/32), 19208: 3574 (7.4/34), 26891: 3931! (22/56), 37648: 5173! (184/220)
large    35308bf 13720: 3280 (6.0/40), 19208: 3231! (11/47), 26891: 3625! (79/181)
large    33f4980 13720: 2269 (8.4/38), 19208: 3198! (26/60), 26891: 3645! (49/91)
large    35308bf 13720: 2846 (7.1/43), 19208: 3000! (16/57), 26891: 3631! (103/193)
mixed    33f4980 5000: 1616 (2.1/21), 1769 (1.9/20), 1738 (1.9/20)
mixed    35308bf 5000: 3780 (4.1/36), 4191 (3.8/35), 4333 (3.9/35)
```

## Series 22: peers and other scenarios, `35308bf`

Only the peers that were best, or near it, in series 17 and 18. Most of them were 10 to 20% slower on this host. `spread` had one run of 8 s, with one cluster at a time.

```
mix certkv 13287,13254,11965 71379 1024
mix certkv-multiplexed 16824,16275,15689 101668 1024
mix etcd-multiplexed 6795,6754,6488 40866 1024
mix postgresql 6684,6097,6500 42480 256
mix postgresql-multiplexed 12540,11456,12139 50875 1024
get-1k certkv 28920,27238,29578 70283 256
get-1k certkv-multiplexed 87393,88778,99550 81013 256
get-1k postgresql 17987,19174,20340 151751 256
get-1k postgresql-multiplexed 79187,76667,81408 60366 64
get-64k certkv 16359,17079,16804 32089 64
get-64k postgresql 7081,7738,7398 58534 64
get-4m certkv 414,415,353 2376 64
get-4m postgresql 272,236,258 663 4
put-1k certkv 7618,7334,7192 30733 1024
put-1k certkv-multiplexed 7823,7961,7742 29356 1024
put-1k postgresql 3068,3249,3083 17703 256
put-1k postgresql-multiplexed 15370,15613,14134 44817 256
put-1k nats-multiplexed 9995,10388,9376 33663 1024
put-64k certkv 1217,1232,1104 4788 256
put-64k etcd-multiplexed 681,820,739 2607 64
put-64k nats-multiplexed 781,695,733 1227 64
put-4m certkv 23.8,25.4,21.6 45 1
put-4m nats-multiplexed 23.3,20.3,22.1 34 16
uncached-64k certkv 3387,3540,3576 20660 256 read_from_disk=104%
uncached-64k postgresql 1631,1351,1260 4214 16 read_from_disk=278%
uncached-64k seaweedfs 1508,1596,1597 11184 256 read_from_disk=108%
uncached-4m certkv 81.1,82.2,80.6 459 16 read_from_disk=98%
uncached-4m seaweedfs 96.3,93.9,89.8 616 16 read_from_disk=103%

spread  33f4980 20000: 1125 (6.0/19), 398/297/194 µs
spread  35308bf 20000: 2873 (7.2/36), 100/165/84 µs
peak    35308bf 160000: 17842! (10.6/41), 240000: 18372! (19/52), 280000: 19411! (346/375), 320000: 18635! (15008/15008)
hot-key 35308bf 201000: 24887! (13/37), 27442 (4.9/37), 28005 (5.2/37)
```

`put-only` at 200/s had a median of 2.53, 2.46 and 2.43 ms.
