# shellcheck shell=bash
# `run_case` runs the Python program on its standard input with s3_case.py.

export PYTHONPATH=$helper_directory:$helper_directory/../..:$PYTHONPATH

run_case() {  # The argument is the timeout in seconds.
  {
    echo 'import json, signal'
    echo 'from s3_case import *'
    echo 'from storage.fault_proxy import Response, create_s3_error'
    cat
  } >case.py
  TMPDIR=$PWD timeout "${1:-170}" /usr/bin/python3 -u case.py
  case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
}
