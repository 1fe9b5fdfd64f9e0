"""The cases of job_benchmark.py that take a whole genome to a marked CRAM."""
