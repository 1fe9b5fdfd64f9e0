"""Storage servers and faults for the tests of the data path."""
