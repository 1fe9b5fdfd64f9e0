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

## With all fixes

The same method, with ddabfe6.

| Case | 0.4.0 | ddabfe6 |
|---|---|---|
| Cold fork, overhead in s | 4.91, 4.56, 4.60 | 4.60, 4.56, 4.61 |
| Warm fork, overhead in s | 0.090, 0.122, 0.103 | 0.192, 0.193, 0.196 |
| First start of 64 clones, ms | 253, 219, 205 | 205, 340, 180 |
| Repeated start, ms | 157, 171, 155 | 164, 158, 166 |
| Cold `map` job, s | 3.31, 3.20, 3.11 | 3.09, 3.08, 3.02 |
| `map` job with a new parent, s | 2.99, 3.22, 3.13 | 3.09, 2.93, 3.13 |
| Python, uneven items, s | 3.60, 3.53, 3.66 | 3.65, 3.54, 3.55 |
| Python, cheap items, s | 0.55, 0.49, 0.46 | 0.55, 0.48, 0.55 |
| First commit of 1 KiB on a pool, ms | 25, 23, 31 | 43, 39, 48 |
| Second commit of 1 KiB, ms | 17, 19, 11 | 18, 25, 31 |
| Commit of 256 MiB, ms | 926, 911, 791 | 1,103, 1,103, 1,017 |
| Read of 256 MiB, ms | 1,213, 1,162, 449 | 673, 1,270, 661 |

The warm fork of 512 MiB takes 0.09 s longer, presumably for the [comparison of its bytes](bugs/concurrent_migrations_hide_a_changed_page.md).

## With the checksums in etcd

The same method, with 9f25ab9. Reads were not repeated.

| Case | 0.4.0 | 9f25ab9 |
|---|---|---|
| Cold fork, overhead in s | 4.96, 4.55, 4.52 | 4.55, 4.56, 4.62 |
| Warm fork, overhead in s | 0.158, 0.152, 0.145 | 0.191, 0.203, 0.185 |
| First start of 64 clones, ms | 197, 249, 193 | 201, 242, 177 |
| Repeated start, ms | 153, 137, 170 | 165, 156, 150 |
| Cold `map` job, s | 2.84, 2.92, 2.89 | 2.68, 2.84, 2.73 |
| `map` job with a new parent, s | 2.80, 2.95, 3.00 | 2.77, 2.76, 2.83 |
| Python, uneven items, s | 3.61, 3.52, 3.56 | 3.76, 3.54, 3.60 |
| Python, cheap items, s | 0.43, 0.45, 0.45 | 0.46, 0.55, 0.46 |
| First commit of 1 KiB on a pool, ms | 22, 24, 23 | 41, 39, 39 |
| Second commit of 1 KiB, ms | 19, 19, 27 | 36, 29, 23 |
| Commit of 256 MiB, ms | 752, 809, 813 | 960, 1,002, 938 |
