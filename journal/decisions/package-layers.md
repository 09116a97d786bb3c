# Layers in the agent and the MySQL driver

**Problem.** All 7 subpackages of the agent formed one import cycle, and so did all 11 of the driver. A new module had no obvious location, and nothing enforced one.

**Decision.** Whole modules moved wherever that was enough. Single definitions moved where a low module imported a high one for a constant or one function, such as
`DumpThread` from `takeover/`. `import-linter` holds the order with exhaustive layers, so a new package fails the lint until it has a position, and another contract forbids cycles within a layer.

| Question | Options | Choice and reason |
|---|---|---|
| `resources/` and `leases/` | Above `instance/`, as first planned, or below it | Below. `Instance` holds the deletion pacer and the lease exchange. Putting them above needs an interface for each, with one implementation. |
| The two `TYPE_CHECKING` cycles of `Instance` | Ignore such imports, or remove them | Removed. The check of a finished clone became a function of `provisioning/`, and `LogDirectories` takes what it uses. |
| `config.validation` imported the driver's options | Keep the lint's exception, or move them | Moved to `config/mysql_options.py`. Through `transport.settings`, that import made `connection/` and `formats/` depend on `configuration/`. |
| `status.py` | In `checks/`, or a layer of its own | Its own, since `takeover/` reads it and it reads every role's package. |

**What went wrong.** `LogDirectories` first took the engine itself. `Instance` replaces its engine when its port changes, so it takes a function.
One test patched `open_log` in the module that the function had left, and only the whole suite showed it: 1 of 3,959 tests.

**Not done.** `Engine` is still one class, apart from `RowHasher`. The periodic checks are a list in `Maintenance`, and only suspect tables are typed findings.
