"""Import of a running MySQL cluster that ackctl did not create: the messages, the checks and the plan."""
