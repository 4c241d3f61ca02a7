"""A serverless training mesh for wireless edge nodes."""
