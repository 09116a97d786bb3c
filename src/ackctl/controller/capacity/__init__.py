"""What clusters share: host slots, clone budgets and the clone queue."""
