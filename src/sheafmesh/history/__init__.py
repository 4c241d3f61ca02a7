"""A node's bounded, durable record of per-minute figures and of events. It holds no readings and no labels."""
