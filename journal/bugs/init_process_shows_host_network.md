# A clone without a network could list its host's addresses

- Found by: the documents, which stated it as a limit.
- Symptom: `/proc/1/net` showed the host's interfaces and abstract sockets, which the parent could not see.
- Cause: the clone's init process stayed in the daemon's network namespace.
- Fix: it enters an empty one if the parent has its own. Such a process now costs two network namespaces.
- Test: `test_init_process_shows_no_interface_of_the_host`, which fails on 0.4.0.
