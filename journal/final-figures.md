# The figures against 33871786, the baseline and the peers

[docs/performance.md](../docs/performance.md) has the medians, the machine and the commands. This file has every run.

## Method

`scripts/measure/compare-scores.py` preloads one cluster per variant, and the clusters take turns on 8 cores. A new cluster for each run would have cost 30 minutes of preloading for `small` alone. That has three effects:

- The data ages. Deletes raise the share of absent gets, and a variant that passes more rates ages faster.
- A waiting cluster finishes its compactions uncounted, and on the same disk as the measured one.
- An overloaded slot precedes the next round's first one.

The new generator loads every variant, because the release's stalls in its own collections ([get-stages](get-stages.md)). That raises the release's rates, and lowers the ratios.

## Targets

| target | result |
|---|---|
| `small`: 3 times over streams, 2 over HTTP | missed: 1.83 and 1.13 |
| `writes`: 2 times | missed: 1.19 over streams, 0.92 over HTTP. At the equal rate of 15,600/s, the medians are 1.28 and 1.09. |
| `dominant`: 2 times | missed: 1.26 and 1.11 |
| `mixed`, `large`, `cold`: 1.5 times | missed: 1.27 (1.25 over streams), 1.22 and 1.16 |
| `spread`: 2.5 times | missed: 1.19 |
| half the p99 of `small` at 30,000/s | gets missed: 1.05 times over streams, 1.38 over HTTP. Puts met over streams, 0.47, and missed over HTTP, 0.53. |
| 80% of saturation within the limits | missed: 54% and 56%, where the release has 64% |
| the mix: 3 times the best peer | missed: 1.9, and 1.4 multiplexed, from two runs |
| 1 KiB gets: 2 times | missed: 1.5, and 0.9 multiplexed |
| 1 KiB puts: 1.5 times | missed: 0.8 against NATS, whose client multiplexes, and 0.5 multiplexed. Against PostgreSQL without pipelining it is 1.8. |
| one gateway on 16 cores | missed: 5 times one core over HTTP, 1.6 over streams |
| at most a tenth more memory | about met on `small`, `writes`, `mixed` and `dominant`; missed on `spread`, `large` and `cold`, and by the gateway after an overload of `mixed` over streams (15%) |

## Findings

- **A request on a stream can wait 10 s.** The peers' `mix` got `request_expired` in 3 of 5 attempts: in both preloads beside the peers, and in one measurement of certkv alone at 0.1% steal. The first was wrongly put down to the host. It has up to 1,024 workers on one Go client, values of up to 1 MiB, and no retries. The cause was not examined; 33871786 passed its one attempt.
- **The compiler's profile gains nothing measurable:** a median of 1% in five pairs, from -11% to 5%.
- **`spread` saves nothing on the control nodes** (203 µs against 201), while its put p99 falls from 44 ms to 18. The guess is that the short rounds spend the saving; it was not tested.
- **`writes` worsens with the cluster's age,** more than the release does: over HTTP it passed 24,400/s in the first round, and 12,500 and 15,600 later.
- Two suspected regressions depended on the host or the order of runs: uncached 4 MiB gets, and HTTP on 16 cores. [suspected-regressions](suspected-regressions.md) has their examination.

## Runs

R is the reference over HTTP, H the candidate over HTTP, and S the candidate over streams. Lines are in the order of their runs.
A cell is the rate in 1,000/s, `+` or `-` for the limits, operations per CPU-second, and the p99 of small gets and puts in ms. Triples are gateway, control and storage. No answer was wrong.

### `small`, `writes` and `mixed`: 8a66aed4 against 33871786, slots of 4 s

```
small at 30,000/s, first after the preload
R + 8826 (5.3/37.9); + 9223 (6.1/37.9); + 10055 (5.6/38.1); client 67 to 71, 1470/2205/605 MiB
H - 10725 (10.2/26.2); + 10381 (7.7/19.7); + 12476 (7.2/20.0); client 68 to 72, 1519/2114/612
S + 11970 (5.9/18.2); + 13107 (6.5/17.9); + 13622 (5.1/17.0); client 44 to 50, 1525/2111/606
small
R 55+ 12136 (8.0/39); 68.8+ 13350 (8.8/40); 85.9- 13751 (13.6/44); 107- 15589 (96/120)
H 68.8+ 15369 (8.8/43); 85.9- 15701 (11.9/44); 107- 16355 (178/219)
S 68.8+ 21877 (8.3/38); 85.9- 22191 (10.8/43); 107- 23137 (18.9/43)
R 55+ 12076 (7.3/39); 68.8+ 13710 (7.6/40); 85.9- 12608 (26/53); 107- 15294 (383/410)
H 68.8+ 15079 (8.4/42); 85.9- 14620 (28/62); 107- 17527 (22/60)
S 68.8+ 24435 (7.4/30); 85.9- 22993 (12.2/54); 107- 22345 (13.7/46)
R 55+ 11051 (8.2/41); 68.8+ 12279 (9.0/42); 85.9- 12671 (23/49); 107- 15040 (231/261)
H 68.8- 13912 (17.8/92); 85.9- 13791 (53/88); 55+ 14102 (8.7/42)
S 68.8- 19929 (25/62); 85.9+ 25281 (10.0/45); 107- 21390 (166/186); 134- 22696, overloaded
  median scores: R 42/23/10 us, client 48, 1471/2205/848 MiB; H 38/20/8, 50, 1521/2173/598; S 17/18/7, 31, 1566/2195/598; steal at most 0.1%
small, correct answers per second at the offered rate
R 107: 108019, 134: 103137; 107: 106771, 134: 98436; 107: 108932, 134: 115934; then 1489/2386/727 MiB
H 134: 121991; 134: 122280; 134: 121728; then 1521/2400/646
S 134: 126656; 134: 133273, 168: 132537; 134: 118316; then 1673/2556/654
writes (its burst adds a tenth to the rate)
R 15.6+ 5558 (6.1/46); 19.5+ 6128 (6.5/46); 24.4- 6117 (19.3/70); 30.5- 7050 (24/65)
H 15.6+ 7491 (6.4/38); 19.5+ 7123 (7.6/34); 24.4+ 6976 (8.7/38); 30.5- 6494 (70/128); 38.1- 6868 (140/192)
S 15.6+ 8179 (6.9/36); 19.5+ 8175 (9.9/34); 24.4+ 7374 (9.7/37); 30.5- 7416 (36/76); 38.1- 7205 (74/106)
R 15.6+ 5014 (6.7/40); 19.5+ 5937 (7.3/41); 24.4- 6226 (11.4/50); 30.5- 5404 (86/123)
H 15.6- 5928 (14.5/46); 19.5- 6154 (10.8/44); 12.5+ 5452 (8.5/41)
S 15.6+ 6095 (9.2/39); 19.5+ 7282 (9.0/34); 24.4- 7248 (16.3/42); 30.5- 8058 (16.5/55)
R 15.6+ 5454 (8.1/42); 19.5- 5887 (10.8/45); 24.4+ 6521 (9.9/48); 30.5- 6611 (22/59); 38.1- 6150 (214/260)
H 15.6+ 5634 (8.6/39); 19.5- 6526 (20/59); 24.4- 6447 (15.5/63)
S 15.6+ 6983 (8.8/37); 19.5- 6717 (12.5/43); 24.4- 6857 (25/65)
  median scores: R 63/71/29 us, client 83, 1508/1418/222 MiB; H 67/79/31, 88, 1658/1632/371; S 45/65/27, 65, 1672/1550/294
  at the end: R 1636/2090/539 MiB, H 1658/1714/371, S 1678/1760/422; absent gets rose from 5% to 14%; steal at most 0.6%
mixed, ended by a timeout in its third round
R 25+ 6628 (5.8/38); 31.3+ 6772 (6.7/41); 39.1+ 7005 (9.4/43); 48.8- 7708 (11.0/42); 61- 8771 (157/205)
H 31.3+ 8266 (7.8/39); 39.1+ 8855 (9.3/42); 48.8+ 9357 (9.7/41); 61- 9365 (14.8/53); 76.3- 11432 (236/295)
S 31.3+ 9578 (7.7/39); 39.1+ 9817 (9.8/41); 48.8- 10315 (13.2/49); 61- 11235 (664/709)
R 25+ 6826 (5.8/39); 31.3+ 6825 (5.9/38); 39.1+ 7410 (6.9/40); 48.8- 7387 (15.9/50); 61- 8529 (35/82)
H 31.3+ 8368 (7.3/39); 39.1+ 8808 (7.4/40); 48.8+ 8701 (9.3/42); 61- 9542 (12.9/45); 76.3- 11048 (252/311)
S 31.3+ 9344 (8.2/36); 39.1+ 10367 (8.4/40); 48.8- 10825 (13.7/48); 61- 11649 (248/291)
R 25+ 7200 (5.0/37); 31.3+ 6983 (6.7/39); 39.1+ 7704 (7.4/39); 48.8+ 7796 (9.3/42); 61- 8961 (16.8/53); 76.3- 10451 (285/328)
H 31.3- 7076 (32/307)
  after two rounds: R 1781/1251/287 MiB, H 1753/1266/227, S 2042/1172/235; steal at most 0.1%
```

### `mixed`, `dominant`, the profile, one gateway and the peers: 55521b9e

```
mixed against 33871786
R 31.3+ 6339 (9.5/39); 39.1+ 7023 (8.4/42); 48.8- 7753 (12.0/43); 61- 8966 (23/64)
H 39.1+ 9133 (7.2/40); 48.8+ 9419 (8.8/42); 61- 9739 (19.2/59); 76.3- 10940 (412/463)
S 39.1+ 10893 (7.7/39); 48.8- 10360 (17.5/52); 61- 12305 (274/332)
R 31.3+ 7765 (4.6/37); 39.1+ 7427 (6.4/40); 48.8- 7393 (14.5/47); 61- 8318 (71/120)
H 39.1+ 8674 (7.2/40); 48.8+ 9617 (7.6/40); 61- 9571 (12.1/45); 76.3- 10123 (358/418)
S 39.1- 9090 (10.4/45); 48.8- 9643 (15.0/47); 31.3+ 9313 (7.4/39)
R 31.3+ 6622 (5.9/39); 39.1+ 7521 (5.4/39); 48.8- 6991 (20/56); 61- 8425 (123/177)
H 39.1+ 8648 (7.4/40); 48.8+ 8831 (9.3/42); 61- 9157 (17.3/56); 76.3- 9610 (668/709)
S 39.1- 7515 (13.1/67); 48.8- 9498 (31/174, 5 errors); 31.3- 8172 (21/170); 25- 7415 (18.9/210); 20- 6391 (11.0/166)
  median scores: R 71/31/33 us, client 71; H 60/21/25, 61; S 54/25/29, 60; at the end R 1808/1422/291 MiB, H 1758/1218/241, S 1913/1231/330; steal at most 0.1%
  The storage nodes took 29 to 50 us in the last line. Three clusters shared one disk, whose use was not recorded.
dominant against 33871786
R 15+ 5720 (7.2/41); 18.8+ 6110 (8.1/44); 23.4+ 6374 (7.7/42); 29.3- 5445 (721/741); 36.6- 5878, overloaded
H 15+ 6780 (8.7/32); 18.8+ 6427 (9.0/35); 23.4+ 7353 (9.4/44); 29.3- 6281 (713/672); 36.6- 6497, overloaded
S 15+ 7471 (8.8/31); 18.8- 7219 (10.2/35); 23.4+ 8303 (9.7/43); 29.3- 7904 (11.1/44); 36.6- 8217 (12.3/43)
R 15+ 5424 (7.1/41); 18.8+ 5837 (7.7/42); 23.4- 5371 (20/54); 29.3- 5748 (406/432)
H 15+ 5815 (9.8/32); 18.8+ 6493 (10.0/44); 23.4- 6705 (13.7/47); 29.3- 6380 (285/218)
S 15+ 6884 (9.6/31); 18.8+ 7361 (9.7/33); 23.4- 7962 (10.4/43); 29.3- 7957 (11.7/45)
R 15+ 5186 (7.0/40); 18.8+ 5429 (8.4/43); 23.4- 5544 (22/53); 29.3- 5184 (440/471)
H 15+ 6003 (9.2/31); 18.8+ 6290 (9.5/42); 23.4- 6584 (11.6/47); 29.3- 5746 (889/848)
S 15+ 6658 (9.2/32); 18.8- 6653 (10.5/36); 23.4- 6776 (13.1/47, 1 error)
  median scores: R 77/54/40 us, client 210, 1661/1318/243 MiB; H 72/54/29, 210, 1688/1043/204; S 55/51/30, 195, 1734/1096/213; no steal
small with 300,000 keys at 68,750/s over HTTP, no steal
-pgo=off    23754, 24925, 22302, 21908, 20781
default.pgo 24184, 25067, 19893, 22999, 21018
one gateway on 1, 2, 4, 8 and 16 cores, no steal
streams 158478, 250229, 252075, 255182, 246277 gets/s; gateway 85, 66, 64, 44, 22% busy; generators 20 to 33%
HTTP     54576,  74473, 145862, 203133, 270953 gets/s; gateway 100, 91, 82, 79, 60% busy; generators 33 to 70%
peers, steal 1.5%
get-1k certkv 25347,29138,31488 63826/s; etcd 10801,11245,12114; postgresql 18279,19560,19447; nats 4489,4742,5642
  multiplexed: certkv 59259,61892,73122 92581/s; postgresql 66790,69878,73803 517086/s
put-1k certkv 7677,5845,5791 37963/s; etcd 5173,4900,4943; postgresql 3459,3200,3163; nats 7115,7642,8133
  multiplexed: certkv 7178,6038,6128 34935/s; postgresql 13482,12990,10903 14351/s
mix: certkv refused a put of the preload after 10 s, as in the first pass below
peers on another host, a new cluster per run, certkv and the peers in turn, steal at most 0.1%
mix certkv 12003,failed,13744; etcd 6727,6603,6711; postgresql 6383,6484,7165
  multiplexed: certkv 14658,failed,15493; postgresql 10646,10677,12880
get-1k 33871786 28290,26566,25519; certkv 35171,36174,33335
  multiplexed: 33871786 100206,74851,68990; certkv 91137,80713,93924
```

### Large values against the peers: 8ce0fe48, runs of 3 s

33871786 ran alone, before each group. Steal was 1.6% in its cached gets, and under 0.1% otherwise.

```
get-64k 33871786 12225,12301,12597; certkv 13529,15755,15740; postgresql 6240,7044,6904
get-4m 33871786 355,321,337; certkv 331,335,321; postgresql 233,256,245
put-64k 33871786 1366,1418,1387 7290/s; certkv 1357,1079,1120 4391/s; etcd 689,409,414
put-4m 33871786 28.1,28.1,28.2 137/s; certkv 30.7,31.1,30.7 110/s; nats 27.9,25.1,24.1
uncached-4m 33871786 81.2,84.1,85.2; certkv 90.2,87.8,87.7; seaweedfs 80.4,92.9,87.6
uncached-64k certkv 3618,3657,4037; postgresql 1671,1299,1353; seaweedfs 1528,1553,1656
```

### `dominant`, `cold`, `large` and `spread`: cb038917 against 33871786, slots of 4 s

```
dominant
R 15+ 4229 (9.5/44); 18.8+ 5113 (9.2/44); 23.4- 5664 (72/104); 29.3- 4655, overloaded
H 18.8- 6418 (10.4/37); 23.4- 5848 (48/77); 15+ 6233 (9.3/33)
S 18.8- 6336 (11.6/42); 23.4- 5615 (87/112); 15- 6376 (10.4/34); 12- 5496 (10.4/33); 9.6- 4637 (9.9/26, absent keys)
R 15+ 4908 (9.5/43); 18.8- 4557 (13.5/48); 23.4- 5524 (61/86)
H 18.8- 6421 (11.6/40); 23.4- 5871 (183/130); 15- 6074 (11.5/35); 12- 5651 (10.5/31); 9.6- 4759 (10.3/26)
S 18.8- 6047 (13.6/44); 23.4- 6888 (14.2/49); 15- 6867 (10.9/32); 12- 5481 (10.4/32); 9.6- 5015 (10.8/25)
R 15+ 5255 (9.3/43); 18.8+ 5171 (9.5/43); 23.4- 5835 (11.5/46); 29.3- 5087, overloaded
H 18.8- 6707 (11.1/44); 23.4- 6476 (76/108); 15+ 6799 (9.2/30)
S 18.8- 7460 (12.2/36); 23.4- 7082 (14.6/49); 15- 6507 (11.1/33); 12- 5793 (10.9/32); 9.6+ 4780 (9.0/26)
  at 15,000/s in round 3: R 81/67/42 us, client 224, 1661/1335/232 MiB; H 65/52/30, 189, 1681/1063/226; S 63/58/33, 203, 1733/1125/231
  hits fell from 99% to 80%, and absent gets rose from 6% to 24%; the generator's lag had a p99 of 2.5 to 4 ms; steal at most 0.1%
cold
R 9.6- 1951 (10.9/42); 12- 2164 (12.9/42); 7.7+ 2074 (8.7/42)
H 9.6- 2549 (10.7/42); 12- 2545 (12.3/40); 7.7+ 2448 (8.5/25)
R 9.6+ 2117 (9.7/43); 12- 1851 (44/89); 15- 2351 (30/55)
H 9.6- 2577 (10.9/40); 12- 2883 (11.3/42); 7.7- 2416 (11.3/38); 6.1+ 2209 (8.6/22)
R 9.6+ 2501 (7.3/39); 12- 2548 (11.1/44); 15- 2657 (13.1/49)
H 9.6+ 2929 (9.7/39); 12- 2989 (10.6/40); 15- 2786 (17.7/45)
  median scores: R 222/73/177 us, client 136, 451/321/328 MiB, hits 13%; H 193/67/148, 130, 464/374/299, 10%; absent 4 to 7%; steal at most 1%
large
R 15- 2785 (10.5/47); 18.8- 3310 (10.7/48); 12+ 3110 (6.3/40)
H 15+ 3662 (9.5/44); 18.8+ 3897 (9.0/44); 23.4+ 4267 (9.8/45); 29.3- 4452 (26/86); 36.6- 4848, answered 33,691/s
R 15+ 3052 (8.8/48); 18.8+ 3594 (9.0/45); 23.4- 3404 (42/111); 29.3- 4082 (61/143)
H 15+ 4189 (7.6/39); 18.8+ 4240 (9.0/44); 23.4- 4049 (14/132); 29.3- 4496 (23/145)
R 15- 3209 (8.5/77); 18.8+ 3480 (8.8/41); 23.4- 3597 (24/72); 29.3- 4081 (78/159)
H 15+ 4085 (8.7/40); 18.8+ 4206 (9.0/44); 23.4- 4302 (12.7/47); 29.3- 4539 (277/173)
  median scores: R 146/43/98 us, client 114, 1728/449/390 MiB; H 128/30/78, 114, 1853/568/387; hits 93%, absent 7%; no steal
spread at 20,000/s, slots of 6 s, one cluster after the other
R + 2336 (8.0/38) 113/186/128 us; - 2214 (12.8/45) 112/201/138; - 2176 (15.2/48) 111/210/139; client 74, 1036/832/49 MiB
S + 2474 (8.3/23) 107/217/80 us; + 2660 (5.9/18) 104/202/70; + 2632 (5.9/18) 103/203/74; client 75, 1208/639/48 MiB
  hits 28 to 36%, absent 3%; no steal
```

### 69b4bd23 against the baseline, e017f0fd, slots of 4 s

```
mixed
R 8- 1337 (18.4/19); 10- 1654 (15.8/16); 6.4+ 1209 (4.4/7)
H 31.3+ 7860 (7.6/41); 39.1- 7103 (13.1/48); 48.8- 7993 (14.7/51)
R 8+ 1441 (5.0/8); 10+ 1690 (7.1/10); 12.5+ 2036 (9.6/13); 15.6- 2509 (35/46); 19.5- 3019 (34/41)
H 31.3+ 8052 (7.3/40); 39.1+ 8598 (7.4/42); 48.8- 8034 (17.2/52); 61- 9534 (28/79)
R 8+ 1427 (5.7/9); 10+ 1681 (8.1/12); 12.5- 1992 (14.3/19); 15.6- 2475 (33/33)
H 31.3+ 7273 (8.6/41); 39.1+ 7583 (7.8/42); 48.8- 7949 (12.6/44); 61- 8688 (56/115)
  median scores: R 194/263/138 us, client 112, 2438/387/189 MiB, hits 60%; H 68/25/34, 79, 1697/824/205, 91%; no steal
small with 300,000 keys
R 19.2+ 3265 (7.7/11); 24+ 4017 (9.5/13); 30+ 5200 (8.4/15); 37.5- 5973 (55/78); 46.9- 7257 (19/30)
H 68.8+ 19630 (6.9/40); 85.9+ 20689 (10.0/46); 107+ 21273 (9.3/42); 134- 23198 (62/90); 168- 24558, answered 157,911/s
R 19.2+ 3243 (5.8/9); 24+ 3994 (5.8/9); 30- 4951 (14.4/32); 37.5+ 6076 (8.5/15); 46.9- 6908 (29/50); 58.6- 8594 (78/96)
H 68.8+ 18308 (7.8/42); 85.9+ 19067 (7.6/43); 107- 19903 (10.9/45); 134- 21796 (101/125)
R 19.2+ 3169 (7.1/11); 24- 3832 (10.0/15); 30- 4855 (77/118)
H 68.8+ 18035 (8.4/43); 85.9+ 18841 (8.5/45); 107- 18173 (17.2/47); 134- 21169 (285/309)
  median scores: R 64/105/23 us, client 75, 581/385/59 MiB; H 33/17/3, 46, 724/1353/134; hits 100%; steal at most 0.4%
```

### A first pass over the peers: a2f9eb2d, runs of 3 s

Each line has three runs in operations per CPU-second, and the mean rate. 33871786 ran alone, before each group of workloads.

```
steal 17% and 16%, so these are no result
mix 33871786 4277,2236,4652; multiplexed 3031,2824,4690
get-1k 33871786 14723,16391,15315; multiplexed 41150,37331,39857
put-1k 33871786 3684,2268,3307; multiplexed 3022,3590,3408
get-64k 33871786 8973,9931,11354; put-64k 610,656,489; get-4m 196,250,267
steal 1.1%
get-64k certkv 13498,13753,14049 48730/s; etcd 4591,4572,4591; postgresql 6631,7233,7176; nats 1609,2109,2138; seaweedfs 1696,1900,1812
put-64k certkv 1261,1031,1073 4165/s; etcd 794,849,421; postgresql 526,521,252; nats 670,771,268; seaweedfs 433,418,333
steal under 0.1%
put-4m 33871786 21.5,20.3,21.1 107/s; certkv 35.8,29.3,27.5 50/s; postgresql 18.6,17.3,15.6; nats 27.3,23.9,24.7; seaweedfs 18.3,17.3,17.2
uncached-64k 33871786 4237,4135,4404 12747/s; certkv 4172,4149,3825 22028/s; postgresql 1778,1818,1400; seaweedfs 1701,1672,1621
uncached-4m 33871786 94.3,91.7,92.6 535/s; certkv 69.0,75.6,67.9 401/s; postgresql 37.9,41.4,37.4; seaweedfs 74.4,72.1,87.6
```

Two groups ended early. At 12% steal, certkv refused a put of the preload of `mix` after 11 s (`request_expired`), while etcd and PostgreSQL preloaded on the same cores and disk; the harness does not retry.
In `get-4m`, the client of NATS dropped messages as a slow consumer.

### One gateway: a2f9eb2d, `run-survey.sh scaling 3`, one run, no steal

```
streams  8 cores 196601/s 15.9 us, gateway 39% busy, generators 31%; 16 cores 219906/s 13.8 us, 19%, 32%
HTTP     8 cores 161998/s 37.0 us, gateway 75% busy, generators 48%; 16 cores  94303/s 44.1 us, 26%, 40%
```
