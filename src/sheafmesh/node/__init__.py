"""The sans-I/O node: the round state machine that composes links, training, the sheaf and encoder agreement."""
