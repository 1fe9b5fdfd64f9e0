# What the fixes of 0.6.0 cost

`3e673cad` and 668c134e ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of a shared host. The first eight rows are from
`bench/compare_releases.py --runs 1`, and the others from `bench/file_view_benchmark.py start import`.

| Case | `3e673cad` | 668c134e |
|---|---|---|
| Cold fork, overhead in s | 4.97, 4.64, 4.55 | 4.62, 4.60, 4.60 |
| Warm fork, overhead in s | 0.224, 0.107, 0.169 | 0.214, 0.184, 0.197 |
| First start of 64 clones, ms | 243, 211, 240 | 227, 258, 247 |
| Repeated start, ms | 160, 157, 173 | 168, 162, 218 |
| Cold `map` job, s | 2.94, 2.54, 3.19 | 3.14, 2.94, 3.39 |
| `map` job with a new parent, s | 2.96, 2.51, 3.13 | 2.83, 3.11, 3.18 |
| Python, uneven items, s | 3.69, 3.68, 3.68 | 3.60, 3.69, 3.65 |
| Python, cheap items, s | 0.66, 0.60, 0.67 | 0.66, 0.83, 0.74 |
| Fork with shared mounts, ms | 38, 31, 38 | 37, 48, 38 |
| Fork with served mounts, ms | 92, 73, 80 | 130, 179, 134 |
| Start of a task's process with shared mounts, ms | 6.2, 5.1, 5.9 | 5.9, 7.2, 6.6 |
| The same with served mounts, ms | 6.7, 5.6, 6.3 | 8.9, 8.9, 8.8 |
| `import pandas` from a shared environment, s | 0.34, 0.33, 0.36 | 0.39, 0.43, 0.35 |
| From a served one on a cold host, s | 1.15, 0.93, 1.08 | 1.29, 1.53, 1.24 |
| On a warm host, s | 0.60, 0.53, 0.60 | 0.73, 0.86, 0.71 |

Only the four rows with served files have ranges that do not overlap. Most other medians are a few percent higher, and that of the cheap Python items 11%. Nothing was profiled, so no
difference is assigned to one fix. Detached jobs, S3 and separate machines were not measured.

## With small pages on cold hosts

`3e673cad` and 2aad9ded ran in the same way, with a genome of 300 instead of 10 million bases. 2aad9ded [gives a cold host's clones small pages](bugs/foreign_collapse_wrong_page.md).

| Case | `3e673cad` | 2aad9ded |
|---|---|---|
| Cold fork, overhead in s | 4.97, 4.59, 4.57 | 4.56, 4.55, 4.56 |
| Warm fork, overhead in s | 0.176, 0.153, 0.148 | 0.154, 0.162, 0.133 |
| First start of 64 clones, ms | 225, 192, 214 | 231, 220, 221 |
| Repeated start, ms | 160, 155, 156 | 159, 158, 161 |
| Cold `map` job, s | 9.43, 7.87, 9.26 | 7.05, 7.42, 7.39 |
| Its tasks' CPU time, s | 68.2, 61.0, 66.0 | 64.2, 67.6, 65.7 |
| `map` job with a new parent, s | 5.93, 5.00, 5.21 | 4.89, 5.06, 5.03 |
| Python, uneven items, s | 3.61, 3.74, 3.61 | 3.58, 3.64, 3.62 |
| Python, cheap items, s | 0.67, 0.63, 0.69 | 0.67, 0.69, 0.68 |

No case is slower beyond the noise. Why the cold job is faster was not examined. Long jobs, a 3 GB index and served files were not measured.
