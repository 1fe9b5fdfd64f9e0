# What the fixes of 0.5.0 cost

Release 0.4.0 (78147a4) and bbd5517, which has most of the fixes, ran alternately on an otherwise idle machine with 32 cores. The first
eight rows are from `bench/compare_releases.py`. The others time Python's `commit_result` of random bytes and `read_result` on three local hosts.

| Case | 0.4.0 | bbd5517 |
|---|---|---|
| Cold fork, overhead in s | 4.99, 4.56, 4.58 | 4.53, 4.58, 4.62 |
| Warm fork, overhead in s | 0.115, 0.155, 0.124 | 0.113, 0.115, 0.111 |
| First start of 64 clones, ms | 228, 214, 219 | 249, 297, 217 |
| Repeated start, ms | 155, 147, 163 | 157, 161, 149 |
| Cold `map` job, s | 3.36, 3.04, 3.03 | 2.88, 3.13, 3.28 |
| `map` job with a new parent, s | 3.10, 2.99, 2.99 | 2.95, 3.00, 3.20 |
| Python, uneven items, s | 3.61, 3.50, 3.57 | 3.61, 3.60, 3.61 |
| Python, cheap items, s | 0.50, 0.37, 0.41 | 0.52, 0.47, 0.55 |
| First commit of 1 KiB on a pool, ms | 27, 25, 24 | 31, 31, 41 |
| Second commit of 1 KiB, ms | 22, 17, 26 | 24, 15, 18 |
| Commit of 256 MiB, ms | 919, 763, 888 | 1,067, 1,033, 1,218 |
| Read of 256 MiB, ms | 1,189, 442, 476 | 1,276, 667, 1,406 |

Forks and `map` jobs are within the noise. A large commit takes about a fifth longer, and a short Python job about 0.1 s longer. The reads
vary too much for a ratio. None of the differences was profiled, and nothing was measured on separate machines.
