# C-1: the Limits section omitted exceptions

An error of wording. The section now has every exception that the other documents state and that is not an open bug. The README's known
issues have those. Two rows that still described the mixed instants of Python's `map` state the original promise again.
