# The direct data path on separate machines

## Question

On one machine the hosts share their cores, their disk and the page cache, so a local pool cannot show whether a job scales once the submitting host is off its path. How close does a
job from S3 to sorted BAM in S3 come to the compute floor on 64 hosts, what limits it there, and do served files and detached parents work between real machines?
