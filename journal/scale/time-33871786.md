# The output of summarize-time.py for 33871786

[where-the-time-goes.md](../where-the-time-goes.md) has the method. "Other processes" is mostly the network's tunnel.

## Preload, until half of the generators had finished

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 18 | 4.7 | 3% | 4% | 4% | 12% | 18% | 0% | 59% | 58% | 11,183 | 5 |
| control | 30 | 17.5 | 12% | 7% | 6% | 13% | 16% | 3% | 43% | 49% | 7,957 | 5 |
| gateway | 50 | 18.7 | 11% | 7% | 7% | 33% | 18% | 0% | 23% | 56% | 21,503 | 28 |
| storage | 60 | 35.7 | 16% | 14% | 15% | 29% | 20% | 2% | 3% | 58% | 12,237 | 28 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 5981 | 0 | middle 20% | 21.5 | 7.5 | 0.7 | 0.0 | 0.0 | 13.3 | 0.0 | 0.0 | 0.0 |
| cached_get | 5981 | 0 | slowest 1% | 343.6 | 97.6 | 24.1 | 10.5 | 0.0 | 211.4 | 0.0 | 0.0 | 0.0 |
| delete | 1997 | 0 | middle 20% | 86.5 | 9.5 | 0.9 | 0.0 | 0.0 | 76.1 | 0.0 | 0.0 | 0.0 |
| delete | 1997 | 0 | slowest 1% | 414.6 | 123.7 | 32.9 | 22.1 | 0.0 | 235.4 | 0.0 | 0.0 | 0.0 |
| list | 1995 | 0 | middle 20% | 33.0 | 8.0 | 0.7 | 0.0 | 0.0 | 24.3 | 0.0 | 0.0 | 0.0 |
| list | 1995 | 0 | slowest 1% | 490.0 | 91.7 | 24.8 | 17.9 | 0.0 | 355.6 | 0.0 | 0.0 | 0.0 |
| put | 1994 | 0 | middle 20% | 134.3 | 10.2 | 1.0 | 0.0 | 0.1 | 75.8 | 47.1 | 0.0 | 0.0 |
| put | 1994 | 0 | slowest 1% | 674.4 | 95.4 | 11.0 | 4.8 | 4.4 | 184.9 | 373.8 | 0.0 | 0.0 |
| uncached_get | 1996 | 0 | middle 20% | 47.5 | 9.2 | 0.9 | 0.0 | 0.0 | 13.7 | 0.0 | 23.7 | 0.0 |
| uncached_get | 1996 | 0 | slowest 1% | 621.6 | 104.2 | 20.7 | 17.3 | 0.0 | 303.5 | 0.0 | 175.7 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 600 | 597,021 | 23 | 55 | 71 | 72 |

## 320,000 requests/s

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 24 | 20.2 | 10% | 11% | 6% | 19% | 20% | 0% | 34% | 55% | 41,852 | 86 |
| control | 30 | 16.3 | 11% | 7% | 6% | 13% | 16% | 4% | 42% | 58% | 9,000 | 8 |
| gateway | 50 | 21.3 | 12% | 9% | 6% | 33% | 21% | 0% | 18% | 51% | 27,536 | 58 |
| storage | 60 | 24.0 | 11% | 9% | 12% | 17% | 14% | 7% | 30% | 69% | 4,544 | 4 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 4991 | 0 | middle 20% | 36.3 | 10.4 | 1.3 | 0.0 | 0.0 | 24.6 | 0.0 | 0.0 | 0.0 |
| cached_get | 4991 | 0 | slowest 1% | 438.9 | 120.0 | 39.5 | 43.6 | 0.0 | 235.7 | 0.0 | 0.0 | 0.0 |
| delete | 1664 | 0 | middle 20% | 74.4 | 10.5 | 1.4 | 0.0 | 0.0 | 62.4 | 0.0 | 0.0 | 0.0 |
| delete | 1664 | 0 | slowest 1% | 390.6 | 103.7 | 23.9 | 21.2 | 0.0 | 241.7 | 0.0 | 0.0 | 0.0 |
| list | 1665 | 0 | middle 20% | 57.8 | 10.9 | 1.3 | 0.1 | 0.0 | 45.6 | 0.0 | 0.0 | 0.0 |
| list | 1665 | 0 | slowest 1% | 568.0 | 110.2 | 24.7 | 28.2 | 0.0 | 404.9 | 0.0 | 0.0 | 0.0 |
| put | 1668 | 0 | middle 20% | 98.0 | 9.7 | 1.4 | 0.0 | 0.1 | 63.9 | 22.9 | 0.0 | 0.0 |
| put | 1668 | 0 | slowest 1% | 603.6 | 126.8 | 27.4 | 39.2 | 0.6 | 222.8 | 186.8 | 0.0 | 0.0 |
| uncached_get | 1665 | 0 | middle 20% | 49.3 | 11.0 | 1.1 | 0.0 | 0.0 | 25.1 | 0.0 | 12.0 | 0.0 |
| uncached_get | 1665 | 0 | slowest 1% | 574.6 | 108.4 | 27.3 | 8.0 | 0.0 | 246.6 | 0.0 | 184.3 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 257 | 155,603 | 0 | 16 | 20 | 58 |

## 640,000 requests/s offered

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 24 | 19.7 | 11% | 10% | 6% | 26% | 13% | 0% | 35% | 48% | 66,465 | 94 |
| control | 30 | 16.7 | 12% | 6% | 6% | 14% | 12% | 4% | 45% | 48% | 9,320 | 8 |
| gateway | 50 | 26.7 | 16% | 10% | 5% | 36% | 29% | 0% | 4% | 57% | 41,083 | 127 |
| storage | 60 | 27.5 | 12% | 11% | 14% | 21% | 13% | 7% | 22% | 69% | 5,563 | 7 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 832 | 0 | middle 20% | 121.1 | 31.0 | 6.3 | 13.5 | 0.0 | 70.3 | 0.0 | 0.0 | 0.0 |
| cached_get | 832 | 0 | slowest 1% | 714.2 | 178.3 | 42.8 | 143.2 | 0.0 | 349.8 | 0.0 | 0.0 | 0.0 |
| delete | 274 | 0 | middle 20% | 175.0 | 31.3 | 6.9 | 12.1 | 0.0 | 124.6 | 0.0 | 0.0 | 0.0 |
| delete | 274 | 0 | slowest 1% | 608.1 | 130.3 | 61.9 | 157.9 | 0.0 | 258.0 | 0.0 | 0.0 | 0.0 |
| list | 272 | 0 | middle 20% | 178.6 | 27.9 | 8.3 | 11.9 | 0.0 | 130.5 | 0.0 | 0.0 | 0.0 |
| list | 272 | 0 | slowest 1% | 804.9 | 110.9 | 32.3 | 2.3 | 0.0 | 659.4 | 0.0 | 0.0 | 0.0 |
| put | 272 | 0 | middle 20% | 230.6 | 28.5 | 8.0 | 13.5 | 0.1 | 128.8 | 51.6 | 0.0 | 0.0 |
| put | 272 | 0 | slowest 1% | 687.6 | 161.3 | 23.5 | 50.5 | 0.0 | 313.4 | 138.8 | 0.0 | 0.0 |
| uncached_get | 273 | 0 | middle 20% | 169.9 | 36.2 | 5.7 | 11.8 | 0.0 | 67.9 | 0.0 | 48.1 | 0.0 |
| uncached_get | 273 | 0 | slowest 1% | 778.9 | 69.8 | 23.6 | 114.2 | 0.0 | 332.0 | 0.0 | 239.2 | 0.0 |

## A storage machine is killed

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 23 | 19.4 | 10% | 11% | 6% | 20% | 16% | 0% | 37% | 46% | 40,162 | 32 |
| control | 30 | 17.2 | 12% | 7% | 6% | 15% | 16% | 4% | 39% | 59% | 9,692 | 7 |
| gateway | 50 | 21.0 | 12% | 9% | 6% | 34% | 20% | 0% | 19% | 55% | 26,279 | 39 |
| storage | 59 | 26.4 | 13% | 10% | 12% | 19% | 14% | 7% | 26% | 69% | 4,678 | 5 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 3221 | 0 | middle 20% | 33.1 | 9.0 | 1.1 | 0.0 | 0.0 | 23.0 | 0.0 | 0.0 | 0.0 |
| cached_get | 3221 | 0 | slowest 1% | 500.8 | 132.2 | 45.2 | 54.1 | 0.0 | 269.3 | 0.0 | 0.0 | 0.0 |
| delete | 1079 | 0 | middle 20% | 69.9 | 8.7 | 1.3 | 0.0 | 0.0 | 59.8 | 0.0 | 0.0 | 0.0 |
| delete | 1079 | 0 | slowest 1% | 470.7 | 94.7 | 44.1 | 114.9 | 0.0 | 216.8 | 0.0 | 0.0 | 0.0 |
| list | 1078 | 0 | middle 20% | 51.8 | 9.5 | 1.1 | 0.0 | 0.0 | 41.2 | 0.0 | 0.0 | 0.0 |
| list | 1078 | 0 | slowest 1% | 584.9 | 123.0 | 14.0 | 0.5 | 0.0 | 447.4 | 0.0 | 0.0 | 0.0 |
| put | 1080 | 0 | middle 20% | 94.1 | 9.5 | 1.3 | 0.0 | 0.0 | 60.6 | 22.6 | 0.0 | 0.0 |
| put | 1080 | 0 | slowest 1% | 570.4 | 97.3 | 17.7 | 2.2 | 1.3 | 278.5 | 173.3 | 0.0 | 0.0 |
| uncached_get | 1075 | 0 | middle 20% | 45.6 | 9.8 | 1.0 | 0.0 | 0.0 | 23.1 | 0.0 | 11.7 | 0.0 |
| uncached_get | 1075 | 0 | slowest 1% | 545.4 | 108.8 | 26.0 | 33.4 | 0.0 | 204.2 | 0.0 | 172.9 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 582 | 523,115 | 13 | 17 | 20 | 38 |

## A domain is killed, and its repair delay runs

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 23 | 19.6 | 10% | 11% | 6% | 21% | 15% | 0% | 36% | 42% | 40,214 | 35 |
| control | 25 | 16.7 | 15% | 8% | 7% | 16% | 15% | 4% | 36% | 52% | 10,498 | 16 |
| gateway | 50 | 23.3 | 14% | 9% | 6% | 34% | 19% | 0% | 18% | 45% | 26,479 | 41 |
| storage | 49 | 20.2 | 11% | 9% | 11% | 18% | 15% | 7% | 28% | 55% | 4,443 | 3 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 3170 | 0 | middle 20% | 40.0 | 10.7 | 1.3 | 0.0 | 0.0 | 27.9 | 0.0 | 0.0 | 0.0 |
| cached_get | 3170 | 0 | slowest 1% | 332.4 | 82.2 | 27.4 | 35.1 | 0.0 | 187.7 | 0.0 | 0.0 | 0.0 |
| delete | 1060 | 0 | middle 20% | 86.6 | 10.5 | 1.3 | 0.0 | 0.0 | 74.6 | 0.0 | 0.0 | 0.0 |
| delete | 1060 | 0 | slowest 1% | 302.2 | 100.1 | 23.4 | 14.1 | 0.0 | 164.6 | 0.0 | 0.0 | 0.0 |
| list | 1060 | 0 | middle 20% | 60.6 | 10.7 | 1.4 | 0.1 | 0.0 | 48.3 | 0.0 | 0.0 | 0.0 |
| list | 1060 | 0 | slowest 1% | 452.2 | 88.1 | 20.6 | 10.0 | 0.0 | 333.5 | 0.0 | 0.0 | 0.0 |
| put | 1051 | 0 | middle 20% | 115.3 | 10.7 | 1.9 | 0.0 | 0.0 | 75.8 | 26.8 | 0.0 | 0.0 |
| put | 1051 | 0 | slowest 1% | 478.9 | 67.3 | 10.1 | 0.0 | 0.7 | 177.7 | 223.0 | 0.0 | 0.0 |
| uncached_get | 1061 | 0 | middle 20% | 54.3 | 10.2 | 1.4 | 0.0 | 0.0 | 28.8 | 0.0 | 13.8 | 0.0 |
| uncached_get | 1061 | 0 | slowest 1% | 390.1 | 55.7 | 17.2 | 37.1 | 0.0 | 163.5 | 0.0 | 113.2 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 31 | 48,086 | 13 | 15 | 15 | 16 |

## The domain's repair under load

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 23 | 19.5 | 10% | 11% | 7% | 22% | 13% | 0% | 38% | 41% | 42,986 | 45 |
| control | 25 | 21.3 | 19% | 9% | 6% | 16% | 17% | 3% | 29% | 53% | 11,080 | 14 |
| gateway | 50 | 21.7 | 13% | 9% | 6% | 35% | 20% | 0% | 17% | 45% | 28,274 | 53 |
| storage | 49 | 34.2 | 19% | 16% | 14% | 22% | 14% | 3% | 11% | 41% | 6,462 | 19 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 1753 | 0 | middle 20% | 42.8 | 11.7 | 1.4 | 0.0 | 0.0 | 29.6 | 0.0 | 0.0 | 0.0 |
| cached_get | 1753 | 0 | slowest 1% | 347.7 | 99.5 | 27.0 | 29.0 | 0.0 | 192.2 | 0.0 | 0.0 | 0.0 |
| delete | 590 | 0 | middle 20% | 130.5 | 14.6 | 2.5 | 0.1 | 0.0 | 113.3 | 0.0 | 0.0 | 0.0 |
| delete | 590 | 0 | slowest 1% | 477.3 | 37.3 | 5.8 | 5.6 | 0.0 | 428.5 | 0.0 | 0.0 | 0.0 |
| list | 585 | 0 | middle 20% | 65.3 | 11.5 | 1.6 | 0.0 | 0.0 | 52.1 | 0.0 | 0.0 | 0.0 |
| list | 585 | 0 | slowest 1% | 369.9 | 113.7 | 10.7 | 35.6 | 0.0 | 209.8 | 0.0 | 0.0 | 0.0 |
| put | 589 | 0 | middle 20% | 207.8 | 13.2 | 1.7 | 0.0 | 0.2 | 126.3 | 66.3 | 0.0 | 0.0 |
| put | 589 | 0 | slowest 1% | 1605.7 | 25.5 | 1.4 | 0.0 | 0.0 | 486.7 | 1092.0 | 0.0 | 0.0 |
| uncached_get | 584 | 0 | middle 20% | 76.8 | 13.6 | 1.9 | 0.0 | 0.0 | 35.4 | 0.0 | 25.8 | 0.0 |
| uncached_get | 584 | 0 | slowest 1% | 573.8 | 158.5 | 21.5 | 20.9 | 0.0 | 177.9 | 0.0 | 194.9 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 487 | 3,464,128 | 6 | 24 | 25 | 26 |

## The rest of the repair, without load

| role | hosts | node cores | node, user | node, kernel | kernel workers | other processes | stolen | waits for disk | idle | most stolen | packets/s per host | retransmissions/s per host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| control | 25 | 7.4 | 6% | 4% | 3% | 10% | 14% | 0% | 63% | 45% | 5,059 | 1 |
| gateway | 50 | 2.6 | 1% | 1% | 1% | 5% | 7% | 0% | 87% | 37% | 637 | 2 |
| storage | 49 | 9.6 | 6% | 4% | 3% | 8% | 9% | 2% | 68% | 46% | 1,325 | 1 |

| request | samples | failed | mean ms of the | total | to and from the gateway | authenticate | queue | receive | index | store | fetch | retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached_get | 4849 | 0 | middle 20% | 9.6 | 3.7 | 0.1 | 0.0 | 0.0 | 5.8 | 0.0 | 0.0 | 0.0 |
| cached_get | 4849 | 0 | slowest 1% | 85.9 | 6.8 | 0.1 | 0.0 | 0.0 | 79.0 | 0.0 | 0.0 | 0.0 |
| delete | 1620 | 0 | middle 20% | 24.0 | 3.9 | 0.1 | 0.0 | 0.0 | 19.9 | 0.0 | 0.0 | 0.0 |
| delete | 1620 | 0 | slowest 1% | 244.6 | 7.5 | 0.4 | 0.0 | 0.0 | 236.7 | 0.0 | 0.0 | 0.0 |
| list | 1624 | 0 | middle 20% | 14.9 | 3.9 | 0.1 | 0.0 | 0.0 | 10.9 | 0.0 | 0.0 | 0.0 |
| list | 1624 | 0 | slowest 1% | 118.8 | 7.1 | 0.1 | 0.0 | 0.0 | 111.5 | 0.0 | 0.0 | 0.0 |
| put | 1618 | 0 | middle 20% | 30.1 | 4.1 | 0.1 | 0.0 | 0.1 | 20.4 | 5.4 | 0.0 | 0.0 |
| put | 1618 | 0 | slowest 1% | 247.3 | 7.4 | 0.1 | 0.0 | 0.1 | 218.8 | 20.9 | 0.0 | 0.0 |
| uncached_get | 1624 | 0 | middle 20% | 13.8 | 4.0 | 0.1 | 0.0 | 0.0 | 6.0 | 0.0 | 3.7 | 0.0 |
| uncached_get | 1624 | 0 | slowest 1% | 91.7 | 6.5 | 0.1 | 0.0 | 0.0 | 64.0 | 0.0 | 21.1 | 0.0 |

| nodes that pulled | bodies | first finished, s | 50% | 90% | last |
| --- | --- | --- | --- | --- | --- |
| 475 | 1,155,798 | 0 | 18 | 28 | 40 |
