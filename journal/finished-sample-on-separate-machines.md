# The finished sample on separate machines

## Question

Duplicate marking, CRAM, eight speed changes and a new HTTP client have changed the job since [0.6.0](data-path-of-0.6.0.md), and one machine shows almost none of their effects.
On 64 hosts, how far are a marked CRAM and a sorted BAM from the compute floor F, and where does the rest go? That table is the starting point of the data path's redesign.
