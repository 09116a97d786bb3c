"""The evidence that observations give, and the guard that checks every transition against it."""
