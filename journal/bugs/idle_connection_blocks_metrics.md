# One idle connection blocked the metrics endpoint

- Found by: a tester (a model), area `administration`.
- Symptom: a scrape timed out while another connection had sent no request.
- Cause: the HTTP server had one thread, which waited 30 s for each request.
- Fix: 16 threads and a request timeout of 2 s. That costs 15 idle threads where `metrics_port` is set. Each 16 idle
  connections still delay a scrape by up to 2 s, because the library serves a connection with a thread.
- Test: `test_idle_connections_do_not_block_metrics`, which fails on 0.4.0.
