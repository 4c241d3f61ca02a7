"""The checkpoint key of the sheaf's state."""

SHEAF_RECORD = "sheaf"
