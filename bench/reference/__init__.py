"""The parts of reference_job.py."""
