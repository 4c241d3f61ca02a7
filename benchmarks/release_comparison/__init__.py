"""Learning curves of two releases and the gossip rivals, judged against one set of references."""
