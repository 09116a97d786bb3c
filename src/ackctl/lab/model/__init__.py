"""A model checker that runs the real planner and guard against modelled agents, databases and faults."""
