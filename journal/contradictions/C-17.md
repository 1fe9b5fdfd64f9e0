# C-17: clones after the end of an allocation

"Only during" cannot hold to the instant. A host learns of the end from `slurmctld`, and cannot while that does not
answer. Ending clones at the first failed query would fail healthy jobs at each restart of the controller. The guarantee
now says that clones start only during the allocation and end at the first poll after it. A `map` job inside the
allocation ends at once, with its command.
