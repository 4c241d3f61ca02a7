"""A fleet directory: the inventory, enrolment, certificates and revocations."""
