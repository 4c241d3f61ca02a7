"""What the report's page and the live dashboard share: styles, charts and a map."""
