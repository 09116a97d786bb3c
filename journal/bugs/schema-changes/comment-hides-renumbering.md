# A comment or a quote hid an ALTER TABLE that numbered rows

**Found by** an independent test of the fixes (a model).

**Symptom.** A migration with the header `--`, `-- Add an ID`, `--` added an `AUTO_INCREMENT` column. No replica was rebuilt, and a switchover lost 1,659 of 20,000 acknowledged rows.
A double-quoted `COMMENT` with a comma, `SERIAL DEFAULT VALUE`, and a later `DROP` of a column of the new key also went unnoticed.

**Cause.** [The check](renumbered-rows-differ.md) removed comments with `--\s[^\n]*`, whose `\s` took the newline, so the next line became the comment.
It ignored `sql_mode` and the client's character set, and ended a column's definition at any comma or backtick. Its first search of the log missed `ALTER/**/TABLE`.
With the same pattern, the redaction of statements could report the second line of a string.

**Fix.** `sql_tokens.py` splits a statement as MySQL's lexer does, with the event's `sql_mode` and character set. Column definitions are read from those tokens, and the remaining patterns see no
comment, string or quoted name. Redaction and the proof of no-ops share its comment pattern. A later change of any key counts, unless the statement itself made the added column the primary key.

**Cost.** A table name that the agent cannot decode (not ASCII, in a character set such as `cp1251`) rebuilds the replicas at any `ALTER TABLE` that declares `AUTO_INCREMENT`.

**Tests.** `tests/conformance/test_mysql_alter_syntax.py`.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
