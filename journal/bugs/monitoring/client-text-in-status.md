# A client's values and control characters reached the status

**Found by** an independent test of access control (a model). The status showed a card number from error 1526, an email address from a statement under
`NO_BACKSLASH_ESCAPES`, and a terminal escape from an identifier.

**Cause.** Redaction began at the first quote, but MySQL does not quote every value. The statement's tokenizer assumed one `sql_mode`. Identifiers were kept whole.

**Fix.** The error that a row event's error embeds is omitted whole, and so is the text that a syntax error quotes. A quote after a backslash hides the rest of
the statement. The agent replaces control characters in every text of an observation, whichever query supplied the name.

**Cost.** An applier's error on a row has the table and the error code, but not that code's text.

**Tests.** `tests/conformance/test_mysql_redaction.py`, and `test_no_control_character_is_reported` in `tests/agent/test_reported_texts.py`.
