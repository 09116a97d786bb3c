# An adopted encrypted server had no filter on its error log

**Found by** an independent test of the operator's tools (a model), as a lead that was then reproduced on MySQL 8.4.

**How it showed.** An encrypted cluster was released, restarted and adopted again. `log_error_services` then lacked the filter that keeps an applier's rows out of the error log.

**Cause.** The filter depended on `mysql.encryption`, but an adoption derives only the server options.

**Fix.** Any of the four encryption options turns the filter on.

**Cost.** The error logs of such clusters omit the text of replication errors. The warning about clear tablespaces still needs `mysql.encryption`.

**Test.** `test_error_log_of_an_adopted_server_is_filtered` in `tests/conformance/test_mysql_clear_text.py`
