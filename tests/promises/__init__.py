"""A black-box check of Flockfork's promises. docs/guarantees.md describes it."""
