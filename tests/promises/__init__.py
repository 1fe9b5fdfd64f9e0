"""A black-box check of Flockfork's promises. tests/promises/README.md describes it."""
