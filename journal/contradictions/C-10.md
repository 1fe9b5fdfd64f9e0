# C-10: the expiry of a lease, and a host that is given up after 10 s

Both hold. After an expiry alone the host registers again within a second, and its clones continue
(`test_clone_survives_the_expiry_of_every_lease`). A host that stays without a lease for 10 s while the coordinator
reaches etcd is cut off from etcd, and its clone could never commit. `docs/architecture.md` now names that cause.
