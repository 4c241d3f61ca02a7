"""`encoder.sync=log`: fleet-wide averaging of encoder updates through a hash-chained log."""
