flockfork_add_library(report
  SOURCES fork_report.cc svg_chart.cc task_chart.cc LIBRARIES ff_admin_proto ff_base)
flockfork_add_test(report SOURCES fork_report_test.cc LIBRARIES ff_report)
