"""Identity, wire format, links, the round clock and the byte budget."""
