"""The agent's work for a primary: write gate, lease and admission of replicas."""
